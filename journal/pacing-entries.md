# How often a leader writes an entry

An entry costs milliseconds of CPU over three replicas, nearly all of it in about two dozen thread wake-ups and three
syncs, whatever its size. With 50 groups on one machine, the entry rate is the budget.

**First try: a gap of twice the commit latency**, from 1 to 10 ms (commit `d04d583`). The idea was that a busy machine
would slow commits and so thin the entries out. It does, but only once the CPU is already gone, and repair needs that CPU.

**Chosen: widen the gap while waiting gathers more work**, up to 10 ms, and narrow it when an entry held only one
arrival. A lone client still gets the 1 ms gap. Under steady load the gap stays at its cap, so latency should also
change less when a repair starts.

Four groups, 500 single-command requests a second each, all forwarded, on a shared 32-core machine (C1 only). The rows
alternated, and each is one run of 8 s with `ReplicaBenchmark`:

| Machine's load | Policy | Cores | Entries/s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| about 38 | commit latency | 3.85, 4.39 | 920, 1,355 | 5.4, 3.7 | 11.9, 6.0 |
| about 38 | gathering | 2.03, 1.96 | 393, 394 | 8.0, 7.7 | 16.1, 13.7 |
| 100 to 170 | commit latency | 2.08, 3.09 | 371, 572 | 17.3, 8.8 | 83.5, 30.4 |
| 100 to 170 | gathering | 1.94, 2.00 | 379, 350 | 13.5, 24.0 | 50.9, 106.6 |

Gathering halves the CPU for about 3 ms more at the median. On the overloaded machine the noise hides any difference.
The price is paid by work that is serial across groups: under live load, each hop waits 5 ms on average.

While it waits out the gap, the replica's thread is not woken by arrivals. Not tried: applying a follower's entries on
JRaft's own thread, and running its replicators on the event loop. Each would save about two wake-ups an entry.

The gap later came to follow the rate and the commit latency as well: see [the live path](live-path.md).
