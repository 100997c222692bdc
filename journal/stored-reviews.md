# Work after a repair that nothing cancels

## The problem

A refund waits for a **review**, which [searches](correcting-once.md) what open decisions could still change. In 0.7.0 the search was in memory, and each of its leads went through the coordinator.
Any change of leader began it again, so under restarts [no refund left](bugs/N4002-refunds-wait-while-nodes-restart.md).
In the peak season it was also most of the time after the repair. In one run with 50 leaders moving every six seconds, the first voids left 100 s after the repair's end, and the last correction after 188 s.

**The rule now:** netting, reviews, follow-ups and the release of corrections are each for one fixed epoch, are stored, need no two partitions up together, and are cancelled only by a loss of history.

## The search

Only the chosen options were built. The others were argued.

| How a partition stores it | |
|---|---|
| Only the leads that it has taken, and a new leader searches again | A search that outlasts a leader never ends, which is the bug |
| A key for each mark and task | No limit of memory, but a write on three replicas for each, though most tasks are done within the batch that made them |
| **A log of pages, one for each batch** | A page has the new marks, and only the tasks that are still to do. The marks stay in memory, under the old limit. A new leader reads the log in slices |

The search's closures became records (`Task`, `Mark`). Its space is dropped when the review ends, since it names rows. What was found outlives it, and has only digests of recipients, so an erasure need not look there.

| How its end is found | |
|---|---|
| Sums of packets sent and taken | Counts of different ages can agree by chance. A second wave of polls mends that, and costs each partition another turn |
| A tree of acknowledgements | The coordinator would hear almost nothing, but an absent partition cuts its subtree off, and the others still need an outcome |
| **Counts for each pair, sent at rest** | One set that agrees is proof, whatever its age. So the coordinator stores them, and a partition that is down still counts |

A sender must also have its acknowledgements. One that has gone back unawares may send other leads under numbers that were used, and its receiver would seem to have them.

The coordinator has one message, a **brief**, which replaces the last as a directive does. It has the latest outcome beside the open review, so the next review need not wait until all have been told.
Leads carry only the review's number. A partition that lacks it asks for a brief, and keeps the packet meanwhile. With the scope in each packet, a partition that had lost history could not tell a review that had counted on what it lost.

**A long outage.** After 30 s the partitions that the absent cannot reach get their outcome, as before. At first the design then began anew when the absent returned, as 0.7.0 did.
With two services away for 40 s in turn, every review would be partial. So the search stays open and goes on.
That let one review meet two outages, and the first build then [freed a refund too soon](bugs/N6201-refund-leaves-after-two-outages.md).

## The relay

A partition tells the coordinator of peers that have not acknowledged packets of netting or of a review for half a second. The relay then asks both ends for parcels, whether or not a repair is open. Live calls are still carried only beside a repair's packets.

## Releasing corrections

`SteadyRelease` began anew at each follow-up and each change of leader, and a partition that awaited a review of a later epoch never said that its results were in.
Now it is stored, only the follow-ups of the repairs up to its epoch count, and a report says through which epoch the results are in. If later repairs never leave a partition without an awaited result, the manual's ten minutes end the wait.

**A wrong step.** To know that an absent partition has no open decision, the coordinator now stores each first report. That report also says that there is no history, and a new leader with no log of its uptime expired too much. `RetentionTest` caught it, and a report is stored again when history begins.

## Where the time goes

[A trace of the queues](patches/trace-the-outbox.patch), with a line for each change of the coordinator's epochs and reviews, in `peak-season --regions 6 --scale 1 --rate 1000`: 300 partitions on three nodes, with twelve cores of a machine at a load of 100 to 150. **One run each,** so trust the counts more than the seconds.

| Seconds after the repair | Stored reviews | And follow-ups that gather |
|---|---|---|
| The first review has ended. Netting runs beside it | 3.5 | 4.0 |
| Corrections are released | 26.9 | 13.4 |
| Follow-ups until then, and reviews of decisions | 7, 8 | 1, 2 |
| The review of steps has ended | 28.4 | 15.3 |
| The last correction has left | 43.8 | 25.0 |

With reviews stored, their searches were 4% of a node's samples after the repair. The bound was a row of follow-ups: one was made every two seconds while answers came in, and each cost every partition an epoch and a review. One also held 8,000 postings back for 5 s.
So a follow-up now waits 10 ms for each result that is still awaited, and 30 s at most. In `FollowUpsGetTheirTurnTest`, 480 voids had made 20 follow-ups.

What is left is mail: 16 connections a node, four round trips for each mail, and one stand-in that receives them all. More connections or pipelining were not tried.

At 2,000 partitions on 24 machines, one run each, with other changes between them:

| | `drained_s` less `repair_s` |
|---|---|
| 0.7.0, on two days' machines | 98, and 556 |
| Reviews in memory, with a coordinator that keeps up | 188 |
| Stored reviews | 88 |
| The same, with a zone lost. 0.7.0 took 195 | 137 |
| And follow-ups that gather, with no fault | 66 |

## What it costs

- A commit for each hop of a search, and a few for each review in the coordinator. N4509's script has 12,000 hops, and allows 90 s. It passed twice, and once needed 92 s, on a machine with a load of over 300. Sending leads before their commit was not tried.
- A new leader reads what the last reviews found in its partition before it serves. That was not timed.
- After a large repair, a voided booking's result stands up to 30 s longer.

## What is left

- Netting waits for each partition of its service that has changed effects, however long that is away.

## The checks

`WorkAfterRepairsGoesOn` keeps restarts and orders going after a seed's repairs. It caught a coordinator that begins each review anew at seed 8.
In 100 seeds each it did not catch a relay that leaves out backlogs, and `CompensationsWait` did not catch a review that ends before its leads. `RefundsAmidRestartsTest` catches both.
