# Changing formats after 0.7.0

## The problem

0.7.0 (4ce618cff) is the first release that users leave by `unpick upgrade`. It goes on reading what its successor writes, and it cannot be changed.
An outside check of upgrades, by a model, found three ways in which that breaks it:

| | 0.7.0 does this | And fails if |
|---|---|---|
| N4201 | To restore a time before the switch, it replays the coordinator to the end of the backup, for later revocations and erasures | That store's format is later than 6, or a record in it has an unknown member. This restore is the only way back |
| N4209 | To start a node, it reads the cluster file, `layout.json` and `deployed.json` before it looks at `upgraded.json` | One of them has a new format or member. The node then exits, and does not hand over |
| N4203 | It starts whatever `builds/` has under the name in `upgraded.json` | A failed upgrade has left that file, and a mended build takes the same name |

Every release so far has raised the format of values, and the next one needs to as well. So this was settled before any format rose.

## The options for the restore

| Option | Why, or why not |
|---|---|
| Upload into a new incarnation, under a name that 0.7.0 does not list | It restores, but sees no later revocation or erasure. An erased customer would be back, and a revoked agent free |
| The same, with a small coordinator in format 6 beside it | A second writer of every order, only for an old program |
| Let the later release restore, and write the earlier format | It must write each earlier format as well as read it. And the way back would need the release that one is leaving |
| Raise no format at all | 0.7.0 would then lead partitions whose data it misreads |
| **Freeze the records that the restore reads, and count the coordinator's conversions elsewhere** | Chosen. It costs a second marker, and new facts about a repair need a table of their own |

Only the last was built.

## The rules

1. **The format of values is 7, and the link's version 7, for all of the next release.** A conversion joins the entry for format 6 in `core.upgrade.Format`. Nothing is kept readable between two commits of one release.
2. **Partitions are free.** Their marker rises, so 0.7.0 refuses them. Its restore reads them only up to the cut.
3. **The coordinator's records of orders are frozen:** repairs, their rulings and questions, `CoordinatorState`, the revocation log, pages of verdicts, copies of moves, the audit trail, erasures' orders, parts and books, and the topology.
   They get no new member, kind or constant, and they keep their meaning and their place. A new fact goes into a new table, keyed by the repair's or erasure's id or stamp. Where that table has nothing, 0.7.0 wrote the record.
   A field of `Repair` or `CoordinatorState` may go, since 0.7.0 reads a missing one as its default. All other tables of the coordinator are free.
4. **A coordinator's conversion raises `LEADERS_FORMAT`,** and leaves the marker that readers check. Only a leader checks the new one. So this release can also restore past its own successor's switch.
5. **What carries those records is frozen too:** batches, a store's files and manifest, and the backup's heads, indexes and bases. A new kind of object in the backup is safe, since 0.7.0 lists only the names that it knows.
6. **`layout.json` and `deployed.json` are frozen,** and the cluster file gets no key that a node needs. `upgraded.json` and the answer of `node check` are read leniently, and may get members. Any other file of a node is free.
7. **An attached database's journal** is read only by the adapter, which the owner restarts on the new release. Its format may rise, once, with a migration that runs beside the application.

`FrozenRecordsTest` holds rules 3, 5 and 6 to the members of 0.7.0. It cannot see a change of meaning or of a binary encoding. Those need a run of the real 0.7.0.

**N4203 cannot be mended from the new side,** short of a check that lies about its own digest. The changelog gives the step: a mended build takes a new name.

**What it leaves.** If an owner removes the link in `builds/` after the switch, and starts 0.7.0, that refuses to lead any partition but would lead the coordinator. Rule 3 makes what it then writes readable.

## What was run

The real 4ce618cff, with one node and a backup, was upgraded to the commit that added this entry. The node was killed, started by 4ce618cff, and handed over. An agent was revoked and a key erased.
4ce618cff then restored a time before the switch: it had the rows of that time, named the later revocation, and erased the key again.
