# Live latency

Under the night's 25,000 writes a second, a write took 7 ms at the median, most of it waiting for company in the client's lane and then in `BatchTimer`. During a repair p99 was 55 ms.
The targets are 3 and 35 ms. With the changes below the median was 2.9 to 3.8 ms. **The p99 is missed.**

## The runs

`night --history 0 --no-references` on 32 cores that ran nothing else, with [tracing and switches](patches/trace-long-turns.patch). **Each row is one run, and none was checked by the oracle.** The two sets had different machines and engines.
Each run ended with plain writes for 3 s a rate. The last column is p99 at 180,000 a second in set 1, and twice at 200,000 in set 2.

| Set | | p50, p99 before | `live_cores` | p99 during | `repair_s` | p99 near the peak |
|---|---|---|---|---|---|---|
| 1 | As it was: a gap of 3 ms, G1 | 6.9, 20 | 5.5 | 55 | 4.5 | 52 |
| 1 | A gap of 1 ms, and the lane waits a third of a round trip | 3.6, 10 | 8.1 | 45 | 5.2 | 82 |
| 1 | That with generational Shenandoah | 3.6, 9 | 8.6 | 47 | 6.2 | 107 |
| 1 | With ZGC | 3.6, 9 | 8.0 | 44 | 6.0 | 32 |
| 1 | With G1 at a goal of 10 ms, no survivors, and a repair's gap of 1.5 ms | 3.7, 11 | 8.4 | 54 | 6.8 | 47 |
| 1 | Shenandoah, 0.6 ms, a fifth, that repair's gap, and a budget that tolerates 3 ms | 3.1, 10 | 9.6 | 46 | 7.0 | 121 |
| 2 | G1, 0.5 ms, a fifth, history synced every 64 MB (it had been 32) | 3.2, 14 | 9.6 | 68 | 5.0 | 447, 174 |
| 2 | Synced every 2 MB | 3.0, 8 | 9.3 | 56 | 4.3 | 68, 103 |
| 2 | And a budget that tolerates 10 ms, not 6, with a repair's gap of 2 ms | 3.2, 18 | 9.4 | 63 | 3.9 | 71, 97 |
| 2 | The second row with all files in memory | 2.3, 6 | 10.2 | 61 | 4.5 | 66, 122 |

In set 1, all rows but the first also ran the load generator on Shenandoah. Under G1 it paused once in each repair, for 7 to 18 ms.

## The gaps

Halving the median takes four more cores of 32. So `NodeLoad` spends only idle ones: it shortens the gap while the process uses under 35% of its share of the machine, and restores it above half.
It watches its own process, since the system's load misleads under `taskset`. Foreign load still shows in slow commits, as before.

**This flatters `extra_cpu_us`,** which subtracts the live cores before the repair. It fell from 275 to 197 between the first two rows, with the same engine, because entries thin out in a repair.

The short gaps seemed to cost the peak (52 against 82 ms), where two leaders' threads are full while most cores idle. So a busy group keeps the long gap, and a lane is quick only while round trips are under 4 ms.
A first lane always waited a fifth of a round trip. It filled its 64 flights before it could leave a stuck stream, which a test caught.

Quicker writes made the repair budget throttle sooner, [again](pacing-entries.md#a-budget-in-place-of-a-wait). It now tolerates 10 ms, which is about what it did in effect. That chooses `repair_s` over p99.

## The collectors

G1 stays. It paused 8 to 10 times in a repair, over three nodes, for 31 to 39 ms on average. The others paused for 16 ms at most, and **p99 did not move**. They made the repair 16 and 21% slower.
ZGC had the best tail at 180,000 writes a second. But its nodes were ready after 4.3 s, not 1.7, with a start cache that G1 had made and a heap touched at the start. Resident memory was not compared.

## The disk

Without pauses, 600 to 700 commits in each repair still took over 10 ms. On that disk a small sync waits behind all of a large one: 9 to 11 ms behind 16 MB, and 4 to 7 if those are synced a megabyte at a time.
History files were left unsynced until a checkpoint. Syncing them as they are written took the entries that spent over 10 ms in Raft from 599 to 322. With no disk there were 111.

So pauses and the disk each hold p99 up alone, and only removing both could reach 35 ms. ZGC with the small syncs was not run. Also open:

- The shared log deletes a segment of 16 MB between two appends. Near the peak that was a third of its slow appends, at 10 to 30 ms.
- For two seconds after a repair is done p99 is 70 to 115 ms, which no figure reports. Leaders then take over 10 ms to feed their machines, about 140 times. Which commands do that was not traced.

## A repair on a full node

Jobs were charged by the clock, so on a full machine the floor went on waiting for a core. They are now charged CPU time. A leader also did one slice of repair however long its requests had taken, and now owes the repair its share.
The evidence is weak. `night --shape compact --scale 0.1` at 8,000 to 12,000 writes a second overloaded four cores of a busy machine. It took 30, 11 and 22 s before, and 13, 14 and 16 s with all of this entry's changes. All were right.

## The drill and the peak

The drill's later rounds waited only for a machine under 60% busy, which it is at the peak rate. They now also wait while commands keep three quarters of a leader's thread busy, summed over the node.
A node that never gets quieter keeps the first eight rounds alone.

## Does a write cost more?

`peak_rate` had fallen from 197,000 at eb0069d9 to between 159,000 and 178,000. We looked for a dearer write with a profiler in every node, and found none.
`live --shape compact` ran once on each build, on four cores of a busy machine. The new one had this entry's changes, the [test for cold reads](writes-through-kills.md#a-second-look) and new compiler flags.

| µs of CPU a write, at | 12,000 a second | 18,000 | 27,000 | Highest rate that held |
|---|---|---|---|---|
| eb0069d9 | 132 | 110 | 94, 100 | 21,375 |
| Now | 155 | 112 | 83 | 30,375 |

No step of a write stood out as new or dearer in the profiles. On 32 cores one right run at 1c66a4f8 then gave 225,000, with no old one beside it. The drill is the likeliest cause of the fall, but no run has shown that by itself.
