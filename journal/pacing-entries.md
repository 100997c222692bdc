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

## A budget in place of a wait

In 0.3.0 any entry with company widened the gap to 10 ms, on an idle machine too, and each look-up of a handler waited it out.
Now a group earns one entry for each gap, and may save up eight. Light traffic and short chains never wait. The gap is 2.5 ms for each replica
that shares a core, from 1 to 10 ms, so the fleet is paced as before. It is 10 ms during a repair, or once commits are 6 ms slower than their quickest.

Side by side on 8 cores, [measured as here](microraft.md#how-it-was-measured): `compact`, 1,000 everyday writes a second.

| Pair | Cores | p50, ms | p99, ms |
|---|---|---|---|
| The old pacer → a budget, with a gap of 5 ms | 1.69 → 1.81 | 14.8 → 12.1 | 44 → 36 |
| A gap of 2 ms: yielding in full → a fifth as much | 2.00 → 2.20 | 10.7 → 6.6 | 32 → 21 |
| Then the client's gaps at a third or less (not kept) | 2.06 → 2.17 | 5.8 → 4.9 | 19 → 19 |
| SOFAJRaft and the old pacer → MicroRaft, 2 ms and a fifth, in a quiet spell | 1.51 → 1.65 | 10.8 → 2.8 | 34 → 8.5 |
| SOFAJRaft and the old pacer → as shipped, which is 5.6 ms there: medians of six pairs | 2.04 → 1.91 | 13.9 → 11.4 | 44 → 33 |

The surprise was that yielding, and not the gap, was most of the wait: a virtual machine's jitter looked like crowding. So it now scales with the
gap. The machine's spell matters more than any of this: 2 ms and a fifth also gave 15 ms at the median, minutes after it gave 3. `tidewell` on 32 cores
would get 3.3 ms, and **was not run**. One region of the fleet at 5.6 ms costs 10 to 21% more CPU than on SOFAJRaft, for 7 to 11 ms less at the median.

**It has a price in `repair_s`.** `night` at scale 0.2 took 1.24 times as long as with the old pacer (the median of 11 pairs, from 0.83 to 1.89), with a
lower live p99 in nearly all. The first guess was the extra entries, and that is why a repair gets the old gap. But with `RepairBudget` held wide open
the ratio was 0.95 (12 pairs). That budget tolerates a multiple of the usual latency, so quicker writes make it throttle sooner. It was not retuned for this.
