# A cascade deleted mirrored rows for good, and the mirror said that it was current

**Found by** an outside check of the clients and connectors, by a model. A repair moved a parcel back to its old depot and removed the bot's. The parcel's 20 lines vanished from PostgreSQL.

**Cause.** A page was written table by table, deletions first. A cascade is never deferred, so it took the parcel and its lines, and only the parcel was written again.
[N381](N381-copy-deletes-a-refused-row.md) had mended one way to such a deletion, and not the root.

**Fix.** A page is one statement (`Changes`), so keys are checked and cascades run when all its rows stand. That alone leaves a parent and its child in different pages, or services.
So the mirror also compares what the statement named with what PostgreSQL counts for the transaction in all mirrored tables. If more rows were deleted, or set to null, the change is refused, named and tried again.

**Dropped.** Writing before deleting breaks a unique value that passes from a deleted row to a new one. Counting all updates would refuse a user's trigger that keeps up a column of its own.

**Tests.** `MirrorTest.aRowThatMovesAwayFromADeletedParentKeepsItsOwnChildren`, `aDeletionWaitsWhileItWouldTakeAMirroredRowWithIt`.

**Cost.** Three or four small queries for each page that has rows. The second check needs `track_counts`, which is on unless autovacuum has been given up.
