# Figures of 0.3.0 and 0.4.0

What the manual reported for the two earlier releases. Most of these sizes have not been run since. The current figures are in [performance](../docs/reference/performance.md).

All are from 32-core AMD EPYC virtual machines, with JDK 25, three replicas and fsync. Each is **one run** unless a range is given, and was checked by the oracle unless it says otherwise.
Commands follow `./unpick lab bench`, whose default shape then had one process a replica. [Repairs](#repairs), [Live writes](#live-writes) and [The cost of live traffic](#the-cost-of-live-traffic) are of
[the second engine](second-engine.md), before [0.4.0's fixes](cost-of-the-fixes.md). The other sections are of 0.3.0.
Figures marked † are older still, and mostly of a quicker machine: the same build repairs the night in 4.6 s on one and 7.0 s on another.

## Repairs

`night --history 0 --warm-up 25 --no-references`: 354,000 actions under 25,000 live writes a second, as the first repair on 39 processes.
Three runs each on fresh seeds, alternating with the tag `measured-0.3.0` (9f4a4d1), which is 0.3.0's engine with the same fields. Medians and ranges:

| | 0.3.0's engine | Second engine | Target |
|---|---|---|---|
| `repair_s` | 7.7 (7.1 to 8.8) | 6.7 (6.6 to 8.4) | Missed: a fifth of 0.3.0's |
| `extra_cpu_us` | 282 (265 to 378) | 266 (256 to 287) | Missed: 50 |
| Live p50 before, ms | 15 (15 to 16) | 9 (9 to 10) | |
| Live p99 before, ms | 43 (40 to 44) | 26 (26 to 31) | |
| Live p99 during, ms | 95 (94 to 123) | 70 (69 to 90) | Missed: 1.25 times that before |
| `least_second_share` | 0.95 (0.93 to 0.95) | 0.98 (0.98 to 0.98) | |
| `live_cores` | 9.4 (9.1 to 10.5) | 11.5 (10.6 to 12.5) | |
| `log_bytes_per_action` | 1,448 | 825 | |
| Longest refusal, ms | none | 76 (59 to 134) | Met: 250 |
| `blocked_s` | 0.18 (0.16 to 0.23) | 0.22 (0.18 to 0.59) | Met: 1 |
| `drained_s` | 12.0 (11.4 to 13.3) | 10.6 (10.4 to 13.2) | Met: no worse |

The ranges of `repair_s` and `extra_cpu_us` overlap. The repair fills the machine, and the compilers of 39 processes take more of it than
the repair's workers. The journal has [the roofline](second-engine.md) and [the threads' shares](repair-budget.md).

Other damage, with `--history 0 --no-references`. The first two rows had `--warm-up 15` and one run of 0.3.0's engine beside them. The rest had `--warm-up 9`,
and ran just before [drafting was put in position order](second-engine.md#running-ahead). ‡ marks a run whose host held its CPUs up for minutes in all.

| Scenario | Actions | `repair_s` | Executions an action | Live p99 before, during | Longest refusal | 0.3.0's engine |
|---|---|---|---|---|---|---|
| `chain` | 102,000 | 3.6 | 2.1 | 37, 34 ms | 18 ms | 5.1 s |
| `look-ups --rate 3000` | 409,000 | 11.9 | 1.29 | 33, 31 ms | 75 ms | 10.1 s |
| `hot-row` | 157,000 | 3.2 | 1.0 | 34, 33 ms | 22 ms | |
| `queue` ‡ | 102,000 | 16.1 | 1.0 | 35, 46 ms | 680 ms | |
| `fan-in` ‡ | 643,000 | 26.2 | 0.98 | 49, 69 ms | 150 ms | |
| `app exchange` | 208,000 | 22.2 | 0.78 | 109, 67 ms | 4.5 s | |
| `app insurer` | 213,000 | 22.3 | 1.11 | 55, 115 ms | none | |

None reaches the target of 100,000 actions a second. `app arena` is [slower than in 0.3.0](second-engine.md#running-ahead).
A node with no core to spare repairs at the floor of its budget, a few hundred actions a second.

## The bad night in 0.3.0

About 354,000 actions are repaired under 25,000 live writes a second. It is the first real repair on those nodes, after the
[drill](first-repair.md#the-drill) that every leader runs by itself. The machine did nothing else. Three runs are given as median and range.

| Command | History, actions | `repair_s` | Target | `blocked_s` | Live p99 before, during | Longest refusal | Largest node |
|---|---|---|---|---|---|---|---|
| `night`, three runs on one loaded history | 100 million | 7.8 (7.5 to 8.5) | 3 | 0.18 to 0.23 | 37 to 39, 93 to 101 ms | none | 1,288 MB |
| `night --history 0 --split orders=8,carrier=3,billing=3` | 0.9 million | 7.3 | 3 | 0.59 | 348, 541 ms | none | 1,247 MB |
| `night --history 0 --shape fleet`, two runs | 1.0 million | 8.5 and 10.2 | 5 | 0.38 and 0.57 | 78 to 133, 1,114 to 1,810 ms | none, and 1.2 s | 437 MB |
| The same with `--kill-every 1`, two runs: 25 and 26 kills | 1.0 million | 27.5 and 28.9 | 30 | 1.0 and 2.2 | 89 to 184, 5,636 to 6,324 ms | 5.8 and 8.6 s | 446 MB |
| `night --history 540000000` †, beside other work | 540 million | 7.6 | 3 | 0.19 | 35, 138 ms | none | 1,274 MB |
| `night --history 0 --tls` † | 0.9 million | 4.6 | 3 | 0.15 | 35, 114 ms | none | 1,274 MB |

The live rate held in all of them. Only the runs with kills meet their target for `repair_s`, and none keeps live p99 within 50 ms.

![Live latency through the repair of the night under 100 million actions](latency.svg)

### References

| Reference | Seconds | The repair beside it | Target | Result |
|---|---|---|---|---|
| As many fresh writes (`fresh_write_s` of `night --history 0`) | 1.1 to 1.3 | 6.4 to 6.8 s | at most 2 times | missed: 5 to 6 times |
| Replaying 0.9 million actions (`full_replay_s` of the same runs) | 2.8 to 3.1 | 6.4 to 6.8 s | | the replay is quicker |
| Replaying 100 million (`night --replay-only`) † | 188 | 5.3 s | 10 times faster | met: 35 times |
| Replaying 540 million: **extrapolated**, as 5.4 times that † | about 1,000 | 7.6 s, in `night --history 540000000` | 50 times faster | about 130 times |

The replay has one replica, no Raft and no live traffic. The one of 100 million ran with ParallelGC and huge pages, beside low-priority work.

### Closure size

`night --history 0 --scale X` †, with heaps of 1 GB throughout. Other work ran on the machine at low priority.

| Scale | Actions repaired | `repair_s` | Actions a second | Live p99 before, during | Largest node |
|---|---|---|---|---|---|
| 1 | 354,000 | 6.5 | 55,000 | 36, 195 ms | 1,262 MB |
| 3 | 1.06 million | 13.4 | 79,000 | 34, 103 ms | 1,292 MB |
| 10 | 3.5 million | 55.8 | 63,000 | 40, 90 ms | 1,337 MB |
| 100 | 35 million | 1,108 | 32,000 | 136, 934 ms | 1,341 MB, in one sample of six nodes |

Ten times the damage takes 8.6 times as long, within the target of 10. Against the quickest run at scale 1, the 4.5 s beside `old`, it is 12 times, which misses it.
A hundred times finishes in the same heap, as it should, but at half the rate, and one
write was refused for 2.4 s. That run had 24 cores and shared them with other clusters, so its time is not comparable. **It was only partly checked**, since its check ran out of memory. The oracle
later replayed its 92.7 million actions from the stores and found no error, taking the follow-up repairs' rulings from those stores. Acknowledgements, outside effects,
the ledger and status regressions were not checked.

![Repair time against closure size, at scales 1, 3 and 10](closure.svg)

## Other shapes of damage in 0.3.0

All ran on the default shape under 25,000 writes a second. `old` and `vanishing-chain` shared their machine with low-priority work.

| Scenario | Actions | `repair_s` | Executions an action | Live p99 before, during | Longest refusal | Target |
|---|---|---|---|---|---|---|
| `fan-out` †, three runs | 2.2 million | 35.5 (32.7 to 35.9) | 0.95 | 38 to 41, 74 to 90 ms | none | Missed: 62,000 actions a second, against 300,000. Executions met |
| `old` †, under 100 million actions | 354,000 | 7.5; without that history, 4.5 | 0.75 | 39, 573 ms | none | Met: 1.7 times, against 2, and 102 bytes an action |
| `vanishing-chain` † | 102,000 | 3.7 | 0.1 | 37, 54 ms | none | |
| `appearing-chain` † | 106,000 | 3.7 | 2.1 | 32, 35 ms | 26 ms | |
| `half` † | 1.0 million | 11.1 | 1.08 | 34, 42 ms | none | |

`fan-out` is repaired at the same rate as a large night, so its limit is the cost of each action and not its shape. A full replay of `half` takes 7.2 s. Its 57
processes and the harness need 62 GB. [The journal](deep-chains.md) has the designs for chains.

## Live writes

`live` finds the highest rate that holds a p99 of 50 ms for five seconds, with two tries a rate.

| Alternating with the tag `measured-0.3.0` | Second engine | 0.3.0's engine |
|---|---|---|
| `live --rate 150000 --warm-up 75 --no-references`, two runs | 215,625 and 281,250 | 215,625 twice |
| In those, at 225,000 a second: p50, and CPU a write on three replicas | 9 to 10 ms, 51 to 54 µs | 12 to 13 ms, 60 to 67 µs |
| `--rate 200000 --warm-up 15`, which measures while the second engine's nodes still drill, three runs | 96,875 each | 237,500 (206,250 to 250,000) |

Those searches did not yet try a failed ceiling again.

| On other machines of that kind | Writes a second |
|---|---|
| PostgreSQL 15 with an audit trigger and quorum commit to two standbys: `lab postgres --primaries 8` | 216,000 |
| The same with one primary, on an earlier day | 120,000 |

**The targets are missed**: 1.5 times 0.3.0, twice sharded PostgreSQL, and 500,000. For about a minute after a start, the drill and the compilers take more than half of the machine.
After that the busiest partition's thread and its full collections set the limit, so more partitions raise it. [The journal](cheaper-door.md#the-peak) has unchecked runs with 30, which reached 400,000.
In 0.3.0, recording provenance cost about a third of the CPU.

## The cost of live traffic

`night --shape SHAPE --history 0 --scale 0.1 --warm-up 45 --no-references`: 25,000 writes a second, in the five seconds before a small repair of 36,000 actions.
The runs alternated with the tag `measured-0.3.0`, and each is given:

| | 0.3.0's engine | Second engine | Target |
|---|---|---|---|
| `fleet`, 153 processes: `live_cores` | 23.5, 23.6, 19.0 ‡ | 13.6, 14.3, 15.2 | Missed: 8 |
| Live p50, ms | 25, 27, 98 ‡ | 18, 19, 20 | |
| Live p99, ms | 112, 140, 373 ‡ | 73, 78, 103 | Missed: 20 |
| Live p99 during the repair, ms | 330, 481, 1,524 ‡ | 293, 371, 455 | Missed: 25 |
| `tidewell`, 39 processes: `live_cores` | 9.7 | 7.6, 8.8 | |
| Live p50, ms | 15.0 | 7.4, 8.0 | Missed: 3 |
| Live p99, ms | 40 | 21, 22 | Missed: 10 |

‡ Its host held its CPUs up for 149 s in all. An idle group takes 2.6 ms of CPU a second over its three replicas: that is 106 groups against 6, on three nodes and 8 cores.
The journal has [what each change gained](cheap-entries.md).

## Separate machines

Virtual machines of 4 cores, with TLS †. The clients had one of 8 cores, or three for the largest `ramp`. **The network was tunnelled through the
machines' own cores, and their processors varied**, by 1.7 times in a repair. Each machine adds a region of five services, a tenth of the night's damage and
1,000 live writes a second. The firm's rows, the tariff table and the coordinator do not grow. With M machines:

    ramp  --shape fleet --regions M --node-memory 512m --hosts ... --rates ...     13 steps, from 1,000 M to 44,000 M
    night --shape fleet --regions M --node-memory 512m --hosts ... --scale M/10 --rate 1000*M --history 0 --warm-up 15

The last column is the same night with one process a machine: `--shape compact --node-memory 6g --warm-up 30`. Every run is listed.

| Machines | Processes | `most_writes` | `repair_s` | Repaired a second | With one process a machine |
|---|---|---|---|---|---|
| 6 | 93 | 123,645; 130,081 | 22.0; 21.1 | 9,621; 10,018 | 23,984; 33,599 |
| 12 | 183 | 275,044 | 19.4 | 21,881 | 56,605 |
| 24 | 363 | 441,296 | 28.3; 19.8 | 30,030; 42,900 | 105,650 |
| 24 over 6, of the means (target 3) | | 3.5 | | 3.7 | 3.7 |

The worst pair of runs gives 3.4 for writes, and just under 3 for repair. A repair runs at the pace of its slowest machine. Four machines, with the
smaller firm that goes with `--scale 0.4`, repaired 14,532 a second, which is more than these six.

**The latency targets are missed.** `most_writes` is throughput at saturation, with a p99 of seconds. Only the 12 machines held a p99 of 50 ms, at 48,000 writes a
second. Live p99 during `fleet`'s repairs was 0.9 to 1.2 s. With one process a machine it was 0.3 to 0.4 s, and 3.2 s in one run. A write was refused for up to 7.9 s.
[The journal](scaling-out.md) says where the time goes.

## What an operator waits for

`operator`, on the full night. The slowest of five tries, on the plan or on the finished repair.

| | ms |
|---|---|
| The plan's summary | 100 |
| A page of effects | 40 |
| `why` | 104 |
| A cell's history | 46 |
| The decision groups | 429 |
| A bulk decision on 10,290 items (one try): saved, and applied | 456, and 1,153 |

## Failover and restart

    ./unpick lab bench failover --partitions 1 --history 30000000 --warm-up 6 --rounds 2

The real engine † on 18 processes, at 25,000 writes a second, with 1 GB in the replica that is killed. One run on 32 cores that
other work shared (load 58 to 71, p99 27 ms before any fault). A gap is the longest time in which that partition acknowledged no write.

| | Time | Target |
|---|---|---|
| Gap when the leader is killed | 542 and 150 ms | 1 s |
| Gap in a planned stop | 67 and 26 ms | 200 ms |
| Gap when leadership returns to the restarted node | 99 to 147 ms | 200 ms |
| Slowest write to any partition, after a kill | 934 and 247 ms | |
| Slowest write to any partition, in a planned restart | 336 and 590 ms | |
| From start until the node is ready | 1.1 to 1.6 s | 3 s |
| From start until it has caught up | 1.2 to 1.7 s | |

A first kill is the slow one, since the successor has never led. So a planned stop of the first leader can miss 200 ms too,
and that was not measured. The slowest write is well above the gap, because a cold leader takes a while to clear its backlog.
A start reads no history, but only this size was run.

With `--refill`, on an earlier build, a wiped follower fetched that 1 GB under the same traffic in 4.8 s (8.0 s at a load of 115).
It was killed halfway, at 503 MB, and then fetched 656 MB. Live p99 rose from 20 to 43 ms meanwhile.

A follower that has 1,200 MB and misses 100 MB more catches up in 1.5 s, with 74 MB of new files. That is one run of
`CatchUpBenchmark` in `node`'s tests, which has a counter in place of the engine, and so no rows to copy.

## Disk, and sizing for 30 days

A replica holds 98 bytes an action under 100 million actions, rows and indexes included.

**This is extrapolation.** Thirty days at 25,000 writes a second is 65 billion actions: about 6.4 TB a copy, and 19 TB for three. With 50
partitions that is 130 GB a replica, where the largest run had 50 GB over 12 partitions. The 153 processes of `fleet` need about 50 GB of memory in all, and hold that
rate on 32 cores, with little to spare for a repair.
