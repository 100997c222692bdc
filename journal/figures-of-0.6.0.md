# Figures of 0.5.0 and 0.6.0

What the manual reported at 0.6.0, against the targets of 0.5.0. "This release" is 0.6.0. The current figures are in [performance](../docs/reference/performance.md).

Figures are from AMD EPYC virtual machines with 32 cores and 128 GB, on JDK 25, with three replicas and fsync. The nodes, the clients and the providers'
stand-ins share the machine. Live traffic is 25,000 writes a second, and seeds are fresh. [Benchmarks](../docs/internals/benchmarks.md) explains the scenarios and fields.

    ./unpick lab bench SCENARIO --history 0 --no-references --warm-up 20 --json

Warm-ups were 15 to 40 s, so nodes may still have been compiling. Several runs give a median and range. The oracle found each run right, except where † says
that it was stopped before its check. The commit 96dce8a0 has most of this release's fixes. The others led to 0.5.0, and `<` marks a build shortly before that one.
0.5.0 is 63cfa9c3 and 0.4.0 is eb0069d9, each run in turns on the same machine. The journal has [every run](release-runs.md), and [earlier releases' figures](earlier-figures.md).

## The bad night

354,000 actions. Three runs of each, in turns, on a quiet host.

| | 96dce8a0 | 0.5.0 | Target |
|---|---|---|---|
| `repair_s` | 4.5 (4.3 to 4.6) | 3.7 (3.7 to 4.0) | Missed: 2.5 times as quick as 0.4.0's 7.1 |
| `blocked_s` | 0.24 (0.23 to 0.27) | 0.22 (0.20 to 0.29) | Met: 1 |
| `drained_s` | 11.3 (11.2 to 12.2) | 8.4 (8.4 to 9.0) | |
| `extra_cpu_us` | 119 (114 to 158) | 184 (103 to 188) | Missed: 100 |
| Live p50 before, ms | 3.6 (3.4 to 3.9) | 3.4 (3.0 to 4.0) | Missed: 3 |
| Live p99 before, ms | 20 (19 to 22) | 17 (9 to 24) | |
| Live p99 during, ms | 97 (92 to 104) | 117 (73 to 120) | Missed: 35 |
| Longest refusal, ms | 220 (194 to 254) | 41 (35 to 55) | Met: 1,000 |
| `refused_away_from_damage` | 161 (151 to 162) | 2 (1 to 7) | |
| Largest node, MB | 4,560 | 4,524 | |
| Log, bytes an action | 952 | 819 | |

[Every run](release-runs.md#what-the-fixes-of-060-cost) took longer than 0.5.0's, refused for longer, and wrote more log. Nodes spend idle cores on the latency of live traffic.
That flatters `extra_cpu_us`, which subtracts them.

## Other damage

The night's targets for live latency and refusals apply here too. Refusals are the longest of any run. ‡ was run on another machine of that kind.
At 1c66a4f8 live p50 was 2.9 to 3.8 ms. The runs of 62a7bcfd had a contended host, as did one `app exchange` of each commit.

| Scenario | Commit, runs | Actions | `repair_s` | 0.4.0 | Target | p99 during | Refusal |
|---|---|---|---|---|---|---|---|
| `fan-in` | 1c66a4f8, 1 | 622,000 | 4.8 | 12.6 ‡ | Missed: 4 times | 37 ms | 74 ms |
| `look-ups` | 1c66a4f8, 1 | 405,000 | 4.8 | 6.4 ‡ | Missed: 4 times | 42 ms | 88 ms |
| `app insurer` | 1c66a4f8, 1 | 210,000 | 6.0 | 12.2 ‡ | Missed: 3 times | 104 ms | 121 ms |
| `app telecom`, untuned | a9e10e41, 2 | 316,000 | 4.7, 4.8 | 7.2, 7.6 | Missed: 3 times | 43, 47 ms | 72 ms |
| `app clinic`, untuned | a9e10e41, 2 | 294,000 | 7.5, 8.2 | 11.2, 13.3 | Missed: 3 times | 37, 49 ms | 3.3 s |
| `app exchange` | 96dce8a0, 3 | 198,000 | 8.1 (8.1 to 8.7) | 48 (42 to 51) † ‡ | Missed: 10 times | 47 ms | **3.1 s** |
| The same, in turns | 0.5.0, 3 | 204,000 | 8.0 (7.0 to 8.6) | | | 50 ms | 630 ms |
| `queue` | 1c66a4f8, 1 | 102,000 | 8.4 | 150 † | Missed: 20 times | 22 ms | 438 ms |
| `app arena` | 1c66a4f8, 1 | 268,000 | 25 | 31 ‡ | Missed: 4 times | 39 ms | **17 s** |
| `tpcc` | 62a7bcfd, 1 | 342,000 | 39 | Not run | Met: 45 s | 158 ms | None |
| `night --scale 30` | 2464114a, 1 † | 10.6 million | 199 | Not run | Missed: 90 s | 243 ms | 304 ms |

In `app exchange`, `drained_s` is 41 (40 to 42), against 0.5.0's 29 (25 to 30). The journal has [the roofline of each scenario](tuning-repairs.md).

## Load, faults and operations

| Scenario | Commit, runs | Result | Target |
|---|---|---|---|
| `live --rate 100000` | 1c66a4f8, 1 | 225,000 writes a second at a p99 within 50 ms | Met: 0.4.0's 196,875 ‡ |
| `failover` | 2464114a, 1 | Writes resume 106 ms after a kill | Met at this rate: 1 s |
| `night --shape fleet --kill-every 1` | c54d4632, 1 | 20 s. Writes whose groups keep a majority have a p99 of 1.4 s, and the worst second acknowledges 73%. 0.4.0 beside it: 35 s, 3.2 s, 31% | Missed: 13 s, 0.5 s, 80% |
| `outage --down billing`; `notifications` | <c1bce362, 1 each | The rest is right after 4.7; 6.9 s. Done 8.6; 5.9 s after the return | 7.3 s: billing's return misses it |
| `outage --in-turn` | <c1bce362, 1 | Five turns. This release [needs more](bugs/N2131-sealing-needs-more-turns.md) | Missed: four |
| `together --every 1.5` | <eb65e7dc, 1 † | Small repairs take 0.16 s, and the slowest disjoint one 0.22. The large one was not timed alone | 1 s, 2 s |
| `heal` | <c193cb99, 3 | Three replicas again in 3.1 s, at 37 to 57 MB/s. The longest write took 360 ms | Met: 1.5 s a write. Missed: half the disk's speed |
| `noisy` | 2464114a, 1, on a contended host | The others' p99: 63 ms quiet, 54 in a flood, 22 with a slow node | Within 3 times, but of too high a base |
| `wide` | <99704f28, 1 | Ready in 25 s, a tiny repair in 0.3 s. It idles on 1.3 cores. The night takes 9.3 s, with a p99 of 315 ms before and 1.5 s during | Met: 30 s, 0.5 s. Missed: 1 core, twice the night |
| `backup` | 1c66a4f8, 1 | Lag 2.4 s. Live p99 14 ms, and 19 without. `verify` takes 45 s. A restore runs at 20% of the disk's speed | Met: 10 s, 1.25 times, 60 s. Missed: 50% |
| `attach`, PostgreSQL 15; 18 | <3766547d, 1 each †, on 16 cores | 74; 76 s. `pgbench` keeps 70; 81% of its throughput, for 85 bytes a transaction | Missed: 30 s, and on 15, 75% |

## Many machines

`peak-season --warm-up 60 --node-memory 12g --hosts ... --zones a,b,c`, with TLS, on virtual machines of 8 cores in three zones, at least 3 ms apart. One run each, at 945b6f96 with
[the fixes that those runs needed](peak-season.md). The clients' one machine was saturated at full size, which raises the latencies.

| Machines | Partitions; writes a second | Actions | `repair_s` | Live p99 before, during |
|---|---|---|---|---|
| 6 | 500; 25,000 | 2.6 million | 36 | 71, 688 ms |
| 24 | 2,000; 100,000 | 10.3 million | 64 | 1.3, 1.2 s |
| 24 †, with a zone lost for 60 s, and then a machine destroyed | The same | | 133 | 12 s during. **The run failed:** 0.2% of writes were never served |

Without faults the target of 120 s is met. These are missed: a p99 of 100 ms, three times the rate from four times the machines (2.3), blocking within 1 s (7.6), and no refusal over 5 s (10.5).

## References

| | Commit, runs | |
|---|---|---|
| The night on the first version, with one process a replica | ed4ba0d, 1 | 22.6 s, with a live p99 of 619 ms. The run was **wrong**: 12 effects happened twice |
| Replaying the night's whole history offline: `night --replay-only` | 2464114a, 1, on a contended host | 5.2 s for 0.9 million actions |
| Sharded PostgreSQL 15: `lab postgres --primaries 8` | 2464114a, 1 | 216,000 writes a second at a p99 of 50 ms |

## Not measured in this release

Histories of 100 million actions, and so `old` and the disk's use at that size. `chain`, `hot-row`, `half`, `fan-out`, `operator` and `keys`. A checked `backup` with ten times the history. Failover at the peak rate.
