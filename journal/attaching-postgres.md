# Attaching PostgreSQL

**The problem.** A service had to be rewritten in Java, with its data moved in. That was the first reason not to adopt Unpick.

Remote handlers in other languages still need the rewrite. A proxy sees results and not their source rows. Replaying SQL replays literals that were computed
from wrong values. So triggers record row changes, an undo recomputes cells, and what cannot be known is asked.

## How to undo

A first study undid 4,000 transactions under 1,500 live ones a second, on PostgreSQL 15, and counted the wrong cells that nobody was told of.

| Method | By run | Why |
|---|---|---|
| Compare-and-set | 87, 69 | An equal value does not prove that nobody wrote |
| The same, with balances as deltas | 411, 241 | A delta is wrong after a stocktake |
| Fold a record that is 200 ms old | 1, 2 | A write falls in between |
| **Lock, then fold** | 0, 0, 0, 0 | Under its lock, a row's journal is complete |

`lab bench attach --undo-by METHOD` keeps the first three, to show that its oracle can fail a run. With 3,000 transactions under 400 a second they left 4, 19 and 14 wrong rows unlisted. Its fold is older than 200 ms by the time it is applied.

## How to record

The study's trigger wrote straight into a journal with two indexes, pinned four settings, and queried a block list. That left `pgbench` 0.60 to 0.65 of its throughput, at 1.4 KB a transaction.
Now it writes to an inbox with one index, and the adapter packs that into compressed chunks. Settings are pinned only for tables whose text depends on them, and the block list is a function that the planner inlines.
These were not measured one by one. Draining by `DELETE ... RETURNING` also removed the study's snapshot cursor, and gave gapless numbers.

| Share of plain `pgbench`, medians of three noisy rounds | PostgreSQL 15 | 18 |
|---|---|---|
| The journal, at 85 bytes a transaction | 0.70 | 0.81 |
| `pgoutput` with full identity, and a trigger that emits the role and statement | 0.99 | 0.81 |

Decoding was not chosen:

- It still needs triggers, to name the role and the statement and to refuse a revoked one.
- A slot that nobody reads keeps all WAL, so an adapter that is down could stop the database.
- In one trial on 18.6, a failover slot was made just before its standby started, and read every second under 500 transactions a second. After 36 s the standby's copy was still temporary, and promotion lost it. A longer wait may well have saved it. The journal needs no such care.
- An undo would hold its locks until decoding had caught up. That wait was not measured.

The journal has no index by row. Each chunk lists a hash of its rows, and an undo reads those from its oldest transaction on. A busy row is in every chunk anyway.

## How the engine sees it

| First design | Built | Why |
|---|---|---|
| A transaction is a `fact()`, with a second rule for one that arrives after publishing | The handler compares what the transaction found with what is right, and its answer is the question | One rule for both, and the question ends with a reinstatement. The study had missed 213 of 967 overwrites |
| The adapter is an HTTP receiver | It fetches steps from its partition | No port, connector or secret. A connector has 64 requests open, and this has 12,288 |
| Each live transaction sends its effect | The effect counts as sent from the start | A plan holds unsent effects and a repair drops them, so that transaction would never be undone |
| A row for each cell | A row for 30 columns | A set rests on its whole row |
| A revoked principal's late work is recorded, then cancelled | The partition takes no new repair's rulings until the database enforces the block and the journal is drained | To the coordinator it is a slow partition |

At first the partition ignored whole directives while it waited. Reading showed a deadlock: a second revocation would stop the first repair's frontier, whose fence would refuse the drain.

A run with faults took 89 s, since the outbox waited its full minute for the steps that a killed adapter had fetched. A new adapter now says that it has started, and they are repeated at once.
The test of a stored dump found that installing again after `pg_restore` ended every table's generation, as its oid had changed.

## A trial from outside

A model that had not seen the code attached Debian's Redmine 5.0.4, unmodified, on PostgreSQL 15, from the manual alone. Two instances logged in as `web` and `triage_bot`, and all work went through Redmine's REST API.
The bot rewrote four issues, closed one, deleted one with its note and time entry, added two, overwrote a wiki page, and took two trackers off the project. A user worked before and after it, partly in the same issues.

- Revoking the bot undid its 12 transactions, in 10 of 54 tables. Redmine then showed every issue, the page and the trackers as they should be, with the user's later work. Three of the user's transactions were asked about: those in rows that the bot had changed.
- `verify` agreed, `reinstate` brought the damage back, and after `remove` the schema's dump was as before.
- The manual did not say how an application with one login gives an agent a role.
- Two of four ordinary saves after the repair were asked about, since they counted a version column up to the number that the bot had given it. A stale save of a stock looks the same, so that stays, and the manual says so.
- Ten `unseen-readers` questions fill most of `decision list`, and each is closed by itself. An absent row's integers are shown as 0.

It then read the code for steps in which attaching meets something else, and ran them on a real node.

| Steps | What happened | Root, and fix |
|---|---|---|
| Back up, revoke, reinstate, restore Unpick, revoke, `send` | `compensated`, and `verify` agreed, but the wrong price stood | The database knew the step's key from the lost history. Keys now name the partition's last loss. Dropping them would let a late step overrule a newer one |
| Restore Unpick to before its first revocation | The role stayed blocked, and `unblock` said that it was not | Version 0 meant both "nobody is revoked" and "not enforced yet" |
| Undo the insert of a `citext` key that a row refers to in other capitals | An orphan, past its foreign key, and nobody was asked | Under the adapter's search path `=` compared text. It now names the constraint's or the type's operator. A wider search path would run others' functions as a superuser |
| Exclude a table and take it in again, or rename an enum's value | Every later write to a changed row was `wrong-row`, with no repair | Unpick's cells had gone stale. Both now end the table's generation, as does `SET UNLOGGED`. The price is that earlier work in its unchanged rows can no longer be undone |
| `remove --gone`, and the database comes back | Revocations said that every partition refused a role that could still write | Nothing ended a detachment. An adapter's start now does. Any report would not do, since one can arrive just after `remove` |

## Where the time goes

One traced run on four busy cores and PostgreSQL 18, of 94,485 transactions under 500 live ones a second. It took 105 s, and was right.

| Step | Seconds | Why |
|---|---|---|
| Drafting and publishing | 50 | A database is one key, so 18 s of jobs and 5 of merges run one after another. Look-ups in RocksDB are 28% of the jobs, most of them for counters' marks that are not there |
| Netting, before the first step leaves | 7 | Each effect is loaded twice, though no transaction can have a twin |
| Fetching steps | 15 | The partition starts 256 in each commit, and the database was idle meanwhile |
| Rereading the journal | 11 | Once for each 12,288 steps, since the busy rows are in every chunk |
| The undos themselves | 21 | One connection. Their own changes are recorded too |

| Tried, one run together | Result |
|---|---|
| Hand outcomes in during a round | Kept. The pauses between rounds fell from 1.7 s to 0.7, and rounds took in 0.4 s of fetching |
| [Unpack four chunks at once](patches/parallel-journal-scan.patch) | Worse by about 2 s, with no core to spare. Most chunks are tiny |

So no tuning of the adapter reaches 30 s. That needs a database's rows to be drafted under many keys, or voids to leave before all is published.

The trigger's cost is mostly that of having one. With no adapter running, on 15, in medians of 15 noisy rounds in shuffled order:

| Trigger | Share of plain `pgbench` |
|---|---|
| As it is | 0.71 |
| Without the test for large rows | 0.72 |
| Only the xid and the images | 0.72 |
| Without the inbox's index, by which a drain passes its dead rows | 0.79 |
| One that only returns | 0.83 |

## Left open

- The target was 90,000 transactions in 30 s, and it takes about 75.
- A transaction of over 4,000 cells is several actions.
- A refused undo leaves Unpick's cells right and the database's wrong, so later writes there go on being asked about.
- An application that saves whole rows keeps a bad value standing through its first save, so its questions come one round at a time.
- The simulator and `lab faults` have no attached service.
