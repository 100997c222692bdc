# A repair takes the spare time, and awaited keys switch first

## The problem

[At full size](where-the-time-goes.md), jobs sat at the floor of [the budget](repair-budget.md) while a third of each machine was idle. And the first seconds of the switch had a live p99 of 1.5 to 2 s.

**Our first guess about the switch was wrong.** We took it for a burst of merges, log bytes and flushes. But in those seconds the leaders answered in 130 to 260 ms at p99, much as while they drafted.
The slow writes had been *refused*: they read a tariff that had yet to switch. A refusal did put that key first in its partition. But the partition had no room for a job, and each of the node's 83 leaders had several queued, all of them "urgent".
A job waited 0.4 to 1.3 s for a thread at p99, and a write waited for two such rounds.

## The rules

| Rule | Where |
|---|---|
| Keys that live work waits for get an urgent job to themselves, even if the partition has no room. The rest of a switch is ordinary work, in jobs of half the earlier size | `Publisher.isAwaited`, `Jobs.hasRoomForAwaited` |
| The leaders with jobs divide six for each thread, and get at least one. A queued job has its keys to itself, so the queue must be short | `RepairWorkers` |
| A job may exceed the budget while the replicas' shared threads keep up: at most half as many are at work as there are cores, and no turn is over 2 ms late | `RepairBudget`, `RunQueue.keepsUpOn` |

The last needs no measure of what is usual, and acts within one job. Those threads run the live writes, but also the merges and the followers' applying, so it paces all that a job causes.
A node with few replicas has no shared threads, and keeps to the budget as before.

## Measured

An eighth of the peak season, on 32 cores that ran nothing else: `lab bench peak-season --regions 5 --scale 3.625 --warm-up 30 --node-memory 12g`, with three nodes on loopback addresses, each pinned to cores of its own.
[The patch](patches/pace-rig.patch) has the scripts, the tracing and the first variants, and [another](patches/pace-variants.patch) the later ones. **Each row is one run, which was stopped soon after the repair, and not checked.**

With 8 cores a node and 18,000 writes a second, half of each was idle before the repair:

| | `repair_s` | p99 during, ms | The switch's worst second | Longest refusal, s | Idle while drafting |
|---|---|---|---|---|---|
| 416e0ee6b. It was the first run, so its nodes had no start cache | 23.8 | 212 | 1,991 | 2.7 | 19% |
| No budget | 16.6 | 207 | 1,622 | 2.7 | 7% |
| No budget, awaited keys first, two jobs a leader | 15.0 | 235 | 430 | 0.8 | 6% |
| Awaited keys first, one job a leader, and spare time up to 7 busy threads | 16.8 | 193 | 249 | 0.5 | 7% |
| The same with six workers at nice 15, and a pause goal of 25 ms | 17.0 | 181 | 313 | 0.5 | 4% |
| **Spare time up to 4 busy threads, and half the size of job** | 17.0 | 159 | 266 | 0.4 | 7% |

So the time comes from lifting the budget, and the switch from the awaited keys. Asking the threads gives most of that time, for less latency than no budget.
What live writes pay is in the median: it is 35 to 45 ms in a repair, against 5 before. At the floor it was the same, and lasted longer.

With 6 cores and 15,000 writes a second, the rules above leave under a tenth idle. Nothing else that we tried helped:

| | `repair_s` | p99 during, ms |
|---|---|---|
| **As shipped** | 22.3; 28.5 on another machine | 202; 228 |
| Workers at nice 3, not 8 | 21.8 | 203 |
| A repairing leader gathers its inputs and ticks as any other | 21.7 | 241 |
| And writes an entry every 25 ms | 20.7 | 222 |
| And nice 3, with no start cache | 26.5 | 254 |
| And no budget | 18.5 | 434 |

On 24 machines, with a coordinator that keeps up as well, one checked run of 4df626eaf took 44 s. Live p99 was 239 ms, and 514 in the switch's worst second. Writes that were then accepted were refused for at most 1.1 s.
Machines with an even share of leaders had drafted after 12 to 15 s. The rest was a tail on those with more.

## What stands in the way

- **A machine with too much is full.** In that tail, 13% was idle, and the four workers wanted a core for 85% of the time. They got 0.8 cores. Only a higher priority would give more, and live writes have none to spare.
- **The worst seconds now begin as the repair ends:** a p99 of 400 to 750 ms for three or four seconds. All leaders then sweep their outboxes, search for what open decisions could change, and net, on their own threads and unpaced.
  Pumps of 128 or 256 in place of 1,024, sweeps of 64 or 128 in place of 256, and hurrying their entries only in spare time changed nothing: the worst second was 545 to 963 ms, against 651. That work must wait for spare time as jobs do, and does not yet.
- The compiler takes over a core for the first seconds, and the collector stops a node for about 5% of the time.
- A partition that changes its leader in the switch took 6 s longer in a second run at full size. That is not traced.

## The night, and the check of records

The night had become [14% slower](cost-of-the-fixes-after-0.7.0.md), on a host that kept the later commit waiting more. The suspect was [N5004's fix](bugs/N5004-a-hash-changes-a-replay-unasked.md), which runs each replayed handler on its record too.
`night --history 0 --no-references --warm-up 20`, in turns, on 32 cores that ran nothing else:

| | `repair_s` | `repair_cpu_s` |
|---|---|---|
| **A quiet host, not checked.** A fault of the script lost 5 of 12 runs before they began | | |
| 4ce618cff | 3.78, 3.75, 3.52 | 92, 88, 86 |
| The rules above, and a comparison that hashes nothing | 3.89, 3.83 | 95, 94 |
| The same without the check | 3.59, 3.53 | 87, 85 |
| **Another host, all right.** It kept the cores waiting for as many seconds as are in brackets | | |
| 4ce618cff | 4.14 (12), 4.63 (42), 3.71 (3) | 100, 102, 89 |
| 4823e4424, whose drill makes the check too | 4.47 (18), 3.98 (1), 4.79 (40) | 105, 94, 110 |

**So the check costs about 8%, and without it the night is no slower than it was. That is not won back:** the night is still 3 to 8% slower, which is less than runs differ.
In a profile the check is only 9 to 13% of the jobs, or about 3% of all. We took the rest for compiling, since the drill never made the check. It does now, and no gain shows. The cheaper comparison was not timed by itself.

Not chosen: to check only a sample, or only replays whose results differ. Either lets a wrong value through. An action that ran in this very process needs no check, but none of the benchmark's did.

## `wide`

`wide --no-references --warm-up 20`, in turns, stopped before the check. The brackets have the seconds that the host kept the cores waiting.

| | `repair_s` | `repair_cpu_s` | p99 during, ms | p50 before, ms |
|---|---|---|---|---|
| 4ce618cff | 7.8 (15), 6.4 (3), 11.4 (329) | 204, 167, 248 | 365, 352, 655 | 10.6, 10.5, 18.6 |
| 4823e4424 | 9.4 (75), 9.3 (9), 7.4 (75) | 229, 236, 191 | 272, 328, 322 | 13.5, 14.5, 11.8 |

**The median is 19% slower,** inside the old range, and the one quiet pair is 6.4 against 9.3. It is not traced, and the new pacing is a suspect.
