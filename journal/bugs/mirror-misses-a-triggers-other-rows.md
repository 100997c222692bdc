# The mirror said that it was current after its own write had set off a change to another row

**Cause.** The triggers that notice other people's changes exempt the mirror's whole session. After a write it compared only the rows that it had named, and counted updates only where a foreign key could cascade.
So a user's trigger or rule could update, insert or truncate other mirrored rows.

**Fix.** Two more triggers fail the mirror's write if a change to a mirrored column is nested in it. The row is then refused and named, like any other. A rule's writes are not nested, so a setting marks the deletions that can set one off.
A table that gains these triggers is copied again once, which mends what was missed.

**Dropped.** Counting all updates would refuse a trigger that keeps up a column of the user's own. Clearing the cursor would copy for ever, since the copy fires the same trigger.

**Test.** `MirrorObstaclesTest.norIfItWouldChangeARowThatTheFeedHasNotNamed`. All six cases failed before.
