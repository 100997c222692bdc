# A resumed coordinator gets its books back

## The problem

A coordinator that is resumed from a replica that lags has lost the end of its *books*: repairs, orders, approvals and the audit trail. It used to guess them from the partitions' counters.
[The roll call](roll-call.md) made that safe, but not right. Lost amendments stayed published in part, limits fell to 0, audit entries and erasures were gone, and a repair's state could contradict its values.

**The rule now.** Nothing acts on a change to the books before a partition has a copy, and a resumed coordinator leads only once it has read the copies back.

## The options

| Option | |
|---|---|
| More cases in `LostOrders` | Each release that added some had more such bugs than the one before |
| Send each order to the partitions that it touches | Records of different ages must be merged, which is the guessing again |
| Every page to every partition | A tiny repair makes 8 pages. At 10,000 partitions its record alone is about 500 KB |
| Wait for the backup | It is optional, and lags by 2 s |
| **Copy the bytes of each batch to a few partitions** | Chosen. Nothing knows what a page means, so a new table needs no new code |

## What differs from the first design, and why

| The design had | It is | Because |
|---|---|---|
| Every directive waits for two copies | A keeper gets its directive in the same message as the page | It commits both together. With up to three partitions no directive waits at all |
| Every answer waits | Only answers to orders do | A read confirms nothing. It may show an order that is then lost unconfirmed. Making reads wait too was tried, and needed a second queue with a timeout |
| Moves stay out of pages | They are in | They name the payments of a repair that a partition has lost (K128) |
| Webhooks stay out | Their additions are in, without the secret | A removed webhook then stays removed, and a lost one is named |
| A page is a batch | A large value is written as its difference from the last | One small repair of 10,000 partitions sent 7.2 MB of pages, and now sends 1.5 MB |
| A fork takes the fallback | Each page has an undo until it is committed | See below |
| Rebuilding replaces the roll call | The roll call follows it | Stored reports are not copied, and are then too old to use. So each partition must be up twice, though never together with another |
| A resume raises no question | Every resume raises one | See below |

### When no partition is up

At first such an order was stored, and answered `unavailable`. Then every confirmed order would outlast a resume. But an agent could not be revoked in an outage of a cluster's only service, and some 20 tests that give orders while every partition is down failed.
So after 0.6 s of silence from all, orders are confirmed without a copy. No partition can know of those, and so every resume still raises `history-lost`. Its note says whether the books are otherwise whole.

If a partition was resumed too, it may have had the only copy of the last page. Nothing can prove that it had not, so open repairs' approvals then end, as they did before.

### The keepers' answers must not queue

With the answers in the nodes' bundles, `ManyReportsTest` showed a loop: a coordinator that is behind reads them late, so it sends no directive, so the partitions never learn to report more rarely. Its backlog stayed at 2.9 s.
They now travel alone, and a node passes them in first.

### A cut-off leader

A resume commits all that its survivor has. If that was the leader, and was cut off, one batch that it never committed put its store off the chain. That looked rare, and was left to the fallback.
An outside check, by a model, met it in one of three resumes of an ordinary run ([N6601](bugs/N6601-cut-off-leader-loses-the-books.md)).

| Option | |
|---|---|
| Apply the true pages over the stray one | Keys that only the stray page changed would stay so |
| Write an undo only once a commit is late | It misses a leader that is killed, or whose host takes no more batches |
| **Write an undo with each page, and delete it once that is committed** | Chosen. It costs a read for each change, so a page of over 2,048 changes has none, nor one that clears a range |

### A side that is chosen

If an operator chooses one of two histories, the other's pages may follow the winner's, and would bring its orders back. The coordinator then applies none.
It tells a choice by the time at which the sides parted. At first a node gave that only for partitions, so the test kit passed and `ChosenOrdersTest` failed.

### Blocks while the books are fetched

A lost page may hold the next version of the revocation log, so a block cannot take one. The order goes to every partition with the question for its pages, and bars its agents until the next directive.
A partition ignores it if it knows the author to be revoked. It also hands the order back after a second resume.

Bars also let a block overtake a page that is slow to be copied. At first that seemed needless: with 19 of 20 nodes just killed, the rest of 2,000 partitions refuse the agent within 400 ms all the same.
Then an outside check, by a model, saw a block take 5.7 s on a crowded machine, while two orders of 3.5 MB were in flight. Pages are copied in order, so that may have been the cause.
A block that has waited for 100 ms is now sent ahead as a bar. Its confirmation still waits. That case was not timed again.

### Erasure

Pages expire with history, but one that is written after an erasure can have its values. So each purge names a place in the chain, and keepers drop all before it in the batch that asks for the purge.
A replica that lags across that moment finds a gap. That happens once a day at most.

## Measured

`ResumeIsAFailoverTest` gives twin shops the same random orders, and compares values, answers, states, limits, audit entries and payments.

| One twin restarts, and the other | Seeds that differ |
|---|---|
| is resumed without pages, as before | 46 of 60 |
| is resumed | 0 of 250 |
| is resumed twice | 1 of 250: a done repair's limit lapsed at every resume. That is fixed, and its seed is kept |
| is resumed from a cut-off leader | 0 of 250. Without the undos, 8 of 12 |
| is resumed, and both lose a partition's history (values, audit entries and payments) | 0 of 250 |

Three real nodes with 24 partitions, on 8 cores of a crowded machine. Each run has 60 revocations of idle agents, and the runs alternate. Medians in ms, with the 90th percentile:

| | Answer | Blocked everywhere | Done |
|---|---|---|---|
| Before | 27 (40), 29 (51) | 30 (40), 36 (54) | 46 (60), 53 (71) |
| With pages | 31 (47), 34 (52) | 37 (51), 39 (54) | 46 (65), 49 (67) |

So a block takes about one commit longer. That was before the undos. No large repair was timed, and nothing on many machines.

Counted in memory, a repair of the `exchange` scenario takes 13 frontiers, and 12 if no directive waits. One of `tpcc` takes 8, and 11.

The real 4ce618cff was upgraded, an agent revoked and a key erased. 4ce618cff then restored a time before the switch, named the revocation, and erased the key again.

## The fallback

If a partition has heard more than the pages give back, the coordinator still guesses. That needs a gap, a side that was chosen after a fork, a loss that nobody announced, or a restore to uneven times.

The plan was to replace the guessing with one blunt rule: a repair is done if a partition has published under its number, and is otherwise discarded.
[A trial](patches/fallback-without-discards.patch) without the log's notes of discards failed 6 of 212 tests. Four of those were its own mistake of order, but what it would have to give up is real:

- It cannot tell a repair that was stopped there from one with the same number that was ordered here. It must drop a confirmed order, or overrule a stop.
- If no plan is published again, one that was cut short stays published in part (N4105, N4110).

So only what the log's marks had made needless went: the guesses about how a repair had ended. `LostOrders` fell from 370 lines to 333, where the plan was about 120. About 2,000 came, with their imports and comments.
A lone decision has no such mark. After a gap, one that waits for its turn can be stopped and shown as discarded, though the lost history had published it.

## What is left

- A restore to uneven times could rebuild too, when the coordinator is the one that lags. It does so only if a rebuilding was under way at its time.
- A webhook's progress is not in pages, so its events of the lost time come again under new ids.
- Keepers are chosen on different leaders' nodes, since the machine does not know where replicas are.
- A keeper has no bound on its pages but their age.
