# Peak season on many machines

## The question

Does the repair rate grow with machines, and does live traffic hold when a zone is lost in mid-repair?

The size is 100,000 writes a second, 200 services, 2,000 partitions, three zones 2 ms apart, and ten million actions to repair. The aims are a `repair_s` of 120,
a live p99 of 100 ms, and three times the rate from four times the machines.

One machine of 32 cores cannot answer it. There, [a quarter of that traffic on half of those partitions](many-partitions.md) already took 17 cores, and only 25
partitions had damage. It also has no zone to lose, and no power to cut. [The earlier curve](scaling-out.md) had 120 partitions at most, and no fault.

The plan is `lab bench peak-season` at a quarter of the size on six machines of 8 cores, and only when that works, the whole on 24. By the figure above, live
traffic alone needs about 70 cores, and two zones must carry it and the repair.

## The answer

**The rate grows, but by 2.3 and not 3. Traffic keeps its rate through a lost zone, but not its latency, and some writes fail.**

These are virtual machines of 8 cores, with TLS, heaps of 12 GB and a minute's warm-up, on 945b6f96 with the changes below. Their network is tunnelled through their own
cores, and their processors vary. No delay was added between zones, since its least round trip is given as 3 ms. Each column is **one run**. The history is the damage alone, and
runs of one size share a seed.

| | A quarter, on 6 | The whole, on 24 | The same, with faults |
|---|---|---|---|
| Partitions; writes a second | 500; 25,200 | 2,000; 101,700 | 2,000; 100,600 |
| Actions repaired | 2,562,642 | 10,251,289 | 10,253,184 |
| `repair_s` | 35.9 | 63.7 | 132.7 |
| Actions a second | 71,462 | 160,921 | 77,282 |
| `blocked_s`; `drained_s` | 1.1; 95 | 7.6; 221 | 3.7; 340 |
| Live p99 before; during, ms | 71; 688 | 1,344; 1,221 | 1,180; 12,124 |
| `least_second_share` | 0.60 | 0.61 | 0.44 |
| Longest refusal, s | 1.2 | 10.5 | 32.9 |
| `live_cores`; `extra_cpu_us` | 21; 186 | 64; 249 | |
| Writes still `unavailable` after 90 s | 0 | 0 | **66,929**, about one in 500 |
| The check | Right: 9.1 million actions, 4.2 million acknowledged writes | Right: 42.1 million actions, 23.0 million acknowledged writes, 3.0 million outside effects | **Failed** by those writes. The oracle agreed on 56.8 million actions. The check then ran out of memory, so acknowledgements, outside effects and reads are **unchecked** |

One zone's stores were checked, which is one replica of each group. For 2,000 partitions, RocksDB's files were compacted first, to stay within 20,000 open files.

**The load came from one machine, which was saturated** at 100,000 writes a second, so the last two columns' latencies are partly its own. In the middle run another machine sent 2,000 plain
writes a second, with no look-ups, whose acknowledgements were not audited. After its first step, its p99 in steps of 5 s was 41 to 59 ms before the repair, and 84 to 1,344 during it. So the aim is missed either way:
these nodes have no core to spare for the quarter that a repair keeps. More machines, or a lower `repairPercent`, were not tried.

**The faults.** The zone with the coordinator's leader was cut off 14 s into the repair, lost its power and unsynced writes, and was started again a minute later. Meanwhile 100,700 writes a second were
acknowledged, with a p99 of 21 s. Three minutes in, while compensations were leaving, one of that zone's machines was destroyed. Its 251 replicas were rebuilt 47 s after a grace time of 20 s, with nobody
acting. That zone's stores are the ones that the oracle read.

## What broke

Few of these changes were measured apart, since a run takes ten minutes.

| What was seen | Cause | Change | After it |
|---|---|---|---|
| At 500 partitions corrections did not leave, for the three minutes that we watched | A review resent each step after 200 ms. The coordinator spent its whole thread on repeats and their answers | 64 steps at a time, and no early repeat while answers come | `drained_s` of about 100 |
| The coordinator took half a core at 500 partitions | Each reported every 3 to 10 ms, and got as many directives | A gap of 0.1 ms for each busy partition, up to 150 ms | Half the reports at 200 partitions, by count. The quarter went from 65 s, unchecked, to 36, but with new compiler flags and a new repair budget too |
| At 2,000, most of its time went on encoding | A directive with a revocation's cuts lists every partition, and was repeated ten times a second | Repeats are paced by their size | It no longer leads the profile |
| The links' thread was never idle, and followers lost their leaders | It needed a lock for each answer, which senders held through TLS and the socket's write | A sender leaves its frames to whoever is writing. Frames share TLS records | The quarter's p99 in a repair went from 2,966 to 688 ms, together with the next row and other work |
| 4.7 GB of logs on a node with 1.1 GB of stores | Each replica filled spare files with zeros, though its small appends go to the shared log | No spare for appends in bulk | 3.1 GB in all after a stop, against 3.8 |
| A client with two threads used one | Vert.x gave every second thread to an HTTP client | The contexts are made first | All four were busy |
| That client fell to a fraction of its rate, and stayed there | Streams looked stuck, so each batch opened a connection. Handshakes then took the thread | Eight at a time to a node | Not seen again, but neither was it with the last change alone |
| With no fault, a repair had not ended after 140 s | The tariffs' partitions have 1,600 readers a row. Each look-up searched that list, each new reader stored it again, and each drain visited every peer | Bitmaps after 16 readers. Drains visit only peers that are owed something | 63.7 s, with the next row |
| The unserved writes above | Not confirmed. A tariff partition fell behind, and each reader may probe it 20 times a second | Probes are rarer in a wide cluster | Made after the run with faults, and **not run with faults** |

The harness needed changes too, to load and check 2,000 stores in one process: a bound on open history files, smaller pages in the oracle, and no gossip in the loader. One check of receivers was
quadratic in an account's postings.

## What failed, and wrong guesses

- **A run was wrong, with 212,958 needless decisions, and the rig was the cause.** It had put fresh stores at the last run's path. The nodes' marks rightly took that for disks that had gone back, and held
  every outside effect. Use a new path for each run. The first run of the whole size, at 57.6 s, had the same flaw on six nodes and a client that fell far behind, and does not count.
- **Telling partitions of a longer gap at once** ([patch](patches/early-report-gap.patch)). The coordinator's counts lag by about 20 s at the start of a repair, as if it were reading old reports. With the patch
  they passed 2.9 million after 13 s and not 25. But that run had not ended when it was stopped at 90 s, so the patch is not in. It also shows how far runs may differ.
- **Counting every partition as a reader** of a row that many read would be cheaper than bitmaps. It changes who gets notices, and was not tried.

## Open

- Blocking takes 4 to 8 s at this size. A few partitions are late. A lost directive with cuts is now repeated only after 2 s, which may be part of it.
- The last 10 to 20 s of a repair go on a few partitions, which do not report meanwhile. They were not profiled.
- A partition that is slow to report counts as silent after 0.6 s, and starts rounds that are meant for outages.
- Each automatic follow-up seems to disturb the whole cluster's latency for some seconds.
- A replica may keep 256 MB of log, however many share its disk.
- `peak-season` needs several senders, as `ramp` has, and over 32 GB to check a long run.
