# Sending each row of an attached database once

An outside check of 0.7.0, by a model, charged cards wrongly in ten ways that lay just beside an ordinary night. They had three roots. Only the chosen option of each table was built.

## Who has read the journal

Whether an entry might be a repeat, and whether an undo might be a lost one, were both told by comparing the database's clock with the time of the partition's last loss. A new cluster has no loss (N4401, N4402), and clocks differ (N4411).

| Option | Why, or why not |
|---|---|
| Store the last number that was confirmed | The last report may have been recorded, and its answer lost |
| Store the last number that was offered, before each report | It is right, but an adapter that dies between the two would have its own cluster asked. So the reader has to be stored as well. And journals of 0.7.0 lack the number |
| **Store the reader. When it changes, the journal's end is the mark** | Chosen. Nothing is offered before it is packed, so the journal is its own mark, also in 0.7.0. It asks too much only about a backlog that was packed and not yet reported |

A reader is a cluster's claim and the identity of its partition's last loss. The adapter learns it when it starts, and says it with each report and each fetch of steps. The partition refuses one that is out of date, and the adapter starts again.
That removed the feeder's way of going on after a restore, and both comparisons of clocks.

The last confirmed number is stored too, after each report. It shows a partition that has gone back without knowing, such as one restored to before its service was added.

An undo may still be in the inbox when the reader changes, so undos have a range of their own, which ends after one more pack. A bill in the inbox is charged unasked, unless the inbox has an entry from before the server's start, which a restore may have brought back (N5702).

**The upgrade** takes the owner for the reader. Calling the reader unknown was the first idea, and would have raised decisions at nearly every upgrade under load, since the old adapter stops between a pack and its report. That still happens to a partition that has ever lost history, where nothing proves who read last.

## What is sent

Sends were found in one part of a transaction at a time, by key, among the entries that could be read (N4403, N4404, N4419, N4422).

| Option | Why, or why not |
|---|---|
| Hold a transaction's new rows in the adapter until it ends | A billing run can be larger than its memory |
| Scan all parts when the first is reported | It needs no new format. But the journal does not link the two halves of a change of key, and a trigger's changes lose the first half altogether |
| **Follow each row from tuple to tuple in the inbox, by a recursive query, and mark its last change** | Chosen. PostgreSQL spills to disk, and keys play no part |

The call is made by the part that has the last change. An earlier part may have worked a derived column out, so those columns are then read from the cells.
A transaction that 0.7.0 packed and had not reported is sent as that release would have sent it.

Tuples prove nothing across a rewrite of the table, or a move to another partition. Both are asked about. The first guards against those had holes, which a second check found within the hour (N5304, N5309).

The query was at first quadratic in the updates of one row: 5,000 took 4 s, since the planner hashed the one new row and read all changes again each time. With its estimate raised they take 20 ms.
An adapter with 256 MB packed 50,000 bills that were inserted, renumbered and mostly deleted in under 5 s.

## The order of commits

Transactions were ordered by their last writes. That is right for each row, but a rule reads other rows, and was tried on values that had not been committed (N4408).

| Option | Why, or why not |
|---|---|
| PostgreSQL's commit timestamps | They need a restart of the server |
| Let a rule also count for the value before an overlapping write | The right value is then the correction's 120, and not 100. And it rewrites honest orders where no agent was |
| Record each reader's snapshot, and put the writers that it lacks after it | It also covers a slow commit. But under repeatable read a transaction can depend on one that its snapshot lacks, and ties have no right order |
| **A deferred trigger takes one more turn, in each transaction that writes a table which a rule joins** | Chosen. Deferrable keys had one already, for each row. Now there is one for each transaction, in two steps, so that it outlasts `SET CONSTRAINTS` and the application's deferred triggers |

**It leaves** the moment between that turn and the commit's becoming visible, which is the flush of the log, or the life of a prepared transaction. An order that both reads and ends within it is unexplained, and the repair's `unseen-readers` question lists it.

A replica, and a transaction that has been made read-only, take no such turn, since it failed them (N5306, N5307). So each turn records who is still open, and `MissedTurns` puts such a writer behind the last turn that it outlasted.
That leaves readers which take no turn, since they write no table that a rule joins, and those under repeatable read, whose snapshots are too old to prove anything. [A later fix](bugs/an-order-behind-a-commit.md) closed the second, and most of the moment before a commit shows.

**It costs** the application one more insert, delete and insert for each such transaction. This is the server process's CPU time in milliseconds, with the guide's rules, on PostgreSQL 15.
The databases took turns in a shuffled order, on a machine that others kept busy. Each figure is the median of three rounds, and the last column also has this release's other changes to the triggers.

| Transaction | Not attached | 0.7.0 | Now |
|---|---|---|---|
| One update of an item | 0.16 | 0.24 | 0.37 |
| An order of one line, with its bill | 0.90 | 1.42 | 1.79 |
| An order of 20 lines, with its bill | 2.29 | 3.38 | 3.96 |

With the turn's function called for each row, the three had cost 1.8, 1.3 and 1.2 times what they did in 0.7.0. Tables that no rule joins take no turn.
Taking one only when a column that a rule reads has changed would spare the first row, but a trigger that names a column stops migrations from changing its type.

### Winning some of it back

A later run, with the guide's derived columns, gave these medians of 41 shuffled rounds. Each is the share of the throughput of a database that is not attached, by the server's CPU time.

| | One update of an item | An order of one line | Of 20 lines |
|---|---|---|---|
| 0.7.0 | 58% | 60% | 67% |
| With the turn, as above | 27% | 42% | 57% |
| And with its snapshot, and commands' numbers in every insert and delete | 24% | 38% | 53% |
| **Now:** the capture queues the turn itself, its functions have no `SET`, and only partitions record commands | 30% | 45% | 59% |

With no turn at all, an earlier round of the third had 53%, 51% and 63%. What is left is the turn's three writes, and none of these ways to spare them is sound:

| Option | Why not |
|---|---|
| No turn. Every entry has its snapshot, and writers go behind those who saw them open | Under repeatable read a snapshot proves nothing about now, so N4408 would be back there. And two that saw each other open have no order |
| One step in place of two (38% for one update, with no cleaning up) | `SET CONSTRAINTS` and the application's deferred checks would come after the turn |
| A trigger for each statement | It does not fire for a write through a parent table |
| No turn for an update that changes no column that a rule reads | It needs a function for each table that names its columns, and so fails writes after a migration that no event trigger saw. It would help no order. Not built |

### What the later fixes cost

A pool's trigger then got a [condition](bugs/a-name-for-each-row.md), the capture a [test for subscriptions](bugs/N6503-a-subscriber-charges-again.md), and a repeatable read's turn its own look at who is open.
This is the server process's CPU time in milliseconds for a pool's transaction with one update, on PostgreSQL 15. Each figure is the median of five shuffled rounds of 2,000, with their range. The machine had about three runnable threads for each core, so only the last row's rise is clear of the noise.

| The table | Not attached | 0.7.0 | Before them | Now |
|---|---|---|---|---|
| Has no rule | 0.07 (0.06 to 0.11) | 0.09 (0.08 to 0.19) | 0.13 (0.08 to 0.22) | 0.15 (0.11 to 0.22) |
| Is read by a rule | 0.08 (0.05 to 0.09) | 0.11 (0.09 to 0.18) | 0.17 (0.14 to 0.26) | 0.19 (0.13 to 0.28) |
| The same, under repeatable read | 0.06 (0.05 to 0.12) | 0.12 (0.06 to 0.18) | 0.17 (0.14 to 0.25) | 0.29 (0.22 to 0.37) |

The old trigger's table had the name of a sequence of 0.5.0. In a database that came from that release, it was therefore never made. The new one has another name.

## The check

`RandomNightsTest` plays wrong prices, long sums, large and renumbering billing runs, time zones, overlapping commits, a migration, a wrong clock, a restore and a take-over in a random order.
After the repair, rows and cards must be those of a second database that never got the agent's work, but for long sums that a decision names. CI runs 3 seeds, and 30 passed with `-DnightSeeds=30`.

| Fault | Seeds that failed, of 3 |
|---|---|
| `restored-bill-runs-as-new` | 3, on the cards before the repair |
| `rule-takes-todays-value` | 3, on the same |
| The adapter from before `MissedTurns` | 2 |
| No notices about untried sums | None. Its long sums are asked about in the plan, so only `UnknownSumsTest` covers notices |

It revokes once, at the end, so no restore there loses a repair.
