# Where an attached database's record can mean two things

**The problem.** Outside checks of 0.6.0 found seven cases in which the record of an attached database allowed two readings, and Unpick took one in silence. Each gave a wrong answer that nobody was told of.
The rule for all of them is to refuse the write that would make the doubt, or else to ask. Each rule has a test that was seen to fail without it.

## Two names in one transaction (N3001)

A worker ran two jobs in one transaction, and named each job's author. The first name got both, and a revocation of either undid both.

| Option | Result |
|---|---|
| Split the transaction by name | Not built. An undo would then break the application's own atomicity, and a deferred trigger's write has no clear author |
| Ask the inbox for the transaction's first entry | Not built. Under `SERIALIZABLE` that read takes predicate locks on a table that every writer inserts into |
| **Note the first name in a local setting** | Built. It is rolled back with a savepoint, together with the write. The check is an inlined function with the pools as a constant |

No name counts as a name, so a name that is set after the first write is refused too. Release 0.6.0 gave such a transaction to the late name, on purpose.
`SET ROLE` is left alone: the principal is the role that logged in, and applications with row security switch roles inside transactions.

`RESET ALL` clears the note, and older journals have such transactions already. So the adapter also asks before it undoes any transaction with several names. A packed transaction of 0.6.0 that began with no name cannot be told from one that had it all along.
That release's packer kept one set of names for the transaction, left the empty name out, and deleted the inbox's rows. So both have the same bytes, and no later release can separate them.
Asking about every named transaction of that time would give a person no more to go by. Each is undone whole, as 0.6.0 promised. What still waited in the inbox at the upgrade is asked about.
The name is read when a statement ends, so one statement that changes it from row to row is all the last name's.

A pool's transaction with one update took this much of its server process's time, in five alternating runs of 10,000 on a busy machine with PostgreSQL 15. The check's cost is within their noise.

| Triggers | Microseconds |
|---|---|
| 0.6.0 | 127, 149, 142, 144, 136 |
| With the check, and the trigger's depth | 144, 158, 144, 126, 136 |

## Undos that may not be meant

Three undos can be made, but may do something else than a person wants: that of several names, one in a table [whose name has passed on](upkeep-of-attached-databases.md), and one that is older than a foreign key to columns other than the primary key (K208).
A plain refusal would have no way forward, since none of these obstacles can be removed. So `Caveats` refuses each once, with its reason, and goes on if a person answers `send`.

The engine did not change for this. An answer starts a new operation, and a retry does not, so the adapter stores the reason with the operation's number. Taking any `send` for consent was rejected: after a restore, `maybe-sent` is answered so by somebody who has seen no reason.
For K208, searching the journal for the row that had the value was considered. It costs a pass over the backlog for each reference that is spelled otherwise.

## Tables with no key

A row there goes by all of its values. So a stale save is another row than the undone one, a row that was entered again is doubled (N2587), and old equal rows each looked wrong (N2684).
Now only an insert is undone, and only if no equal row has been changed since. `CopyLog`, the shortfalls and the engine's comparing of counts are gone.

- **The first patch** refused only the undo of updates and deletes, and kept the counts. By reading, one wrong copy among ten would still have raised a decision for each later update.
- **A wrong guess:** that children of such a row could go on comparing its count. Once the parent was put right by hand, every new child was asked about. They now compare only whether such a row should be there.
- **The cost** is real: a transaction that deletes from a join table with no key is refused whole. Taking a unique index for the key would cover most of those. It was not built, since it would end those tables' generations at the upgrade.

## SQL that is not understood

`keep` lost an assignment of the value that was already there, if the query had several updates (N2288). The study proposed no `keep` for any SQL that is not understood.
That would have hit upserts, functions and views, whose `keep` is right today. So the journal notes which unchanged columns a statement *may* have assigned. Only if one of those was wrong does the write go to a group that has no `keep`. Entries of earlier releases lack that note.

## A clock that is far ahead

An entry that is over ten minutes ahead gets Unpick's time, and `--since` by the database's clock missed it (N1412). Its action now keeps the difference, in a field that reported actions did not use, and a range that has its own time asks `maybe-slipped`.
Asking under every range that leaves it out was rejected: one bad hour would be asked about in each revocation for a month. The search for a principal's actions starts no later than the first such entry. Those that 0.6.0 cut back are not known.

## Undos of release 0.5.0

It did not note where the journal had an undo, so a restore of the database could lose one that stayed shown as made (N1406). After a loss, each repair that has more compensated undos than noted ones raises `steps-lost`.
That asks needlessly if the restore kept them. Checking each against `unpick.rulings` would be exact, but needs a second way to page through effects, for data that expires within a month.

## Truncating a foreign table

PostgreSQL 15 [has no hook for it](bugs/N1410-excluded-tables.md), so the right is refused to all but the owner. Only grants of the running transaction are judged, or one from before the upgrade would fail every later `GRANT`.
A parent table's `TRUNCATE` needs no right on its foreign partition, so parents have a trigger too.
