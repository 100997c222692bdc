# The runs of 0.7.0

Every timed run that led to 0.7.0, and what became of each target. [Performance](../docs/reference/performance.md) has the method, and the figures of one commit.
44460707 is 0.6.0. All runs were on a 32-core machine that ran nothing else. **The oracle found each right, and none left a write unserved.**

The machine was virtual, and its host had other tenants. "Waited" is how long all its cores together waited for the host in a run. Under 100 s hardly shows. Over 2,000 s spoils a run.
A checked run takes 2 to 7 minutes, and a scenario that ran once or in one pair shows a factor of two, but not a gain of a fifth.

## Targets

A result is of the manual's commit, 5e89ff88, unless it names another or links to its source. With one run, "met" and "missed" say only what that run did.

### While services restart and zones fail

| | Target | Result | Runs | |
|---|---|---|---|---|
| The fleet with kills: `repair_s` | 15 in each of five | 37, 23 and 31 | 3 | Missed |
| Its p99 with a majority; least second; longest refusal | 0.7 s; 0.8; 5 s | 3.9 s; 0.50; 15 s | 3 | All missed |
| `wide`: `repair_s`; `blocked_s` | 1.3 times the night's; 0.5 | 7.4, which is 1.9 times; 0.65 at 1ef11471 | 3 | Both missed |
| Its p99 during; least second | 100 ms; 0.9 | 350 ms; 0.82 at 1ef11471 | 3 | Both missed |
| `zone`: the longest write | 1,000 ms | 1,073 at dbb1285b and at 40e47dcc | 2 | Missed |
| `zone`: unserved writes | None | None | 2 | Met |
| `failover` at 80% of the peak: the longest write | 500 ms | 799 at 40e47dcc. On a contended host 1,761, and 6,259 in a planned restart | 2 | Missed |
| A slow node loses its leaders | In 5 s | [2.4 to 4.3 s in fault runs, and once 9.5](failures-by-node.md), on eight busy cores | | Not measured here |
| `peak-season` on many machines | | [A quarter](peak-season-by-node.md), and [the whole](peak-season-whole.md) | | Right at the second try, with help. Its aims are missed |

### Large repairs

[Their rooflines and bounds](repair-targets.md) have a page of their own.

| | Target | Result | Runs | |
|---|---|---|---|---|
| `night --scale 30`, checked | 45 s | | | Not measured. Scale 10 takes as long |
| `night --scale 10` | 4 times as quick: 16 s | 41. Two more runs met our limit of 380 s a run, one on a contended host, and gave no figures or verdict | 1 | Missed |
| `night` | 2 times | 1.19 times: 4.1 s against 4.8 | 3 pairs | Missed |
| `tpcc` | 2 times: 20 s | 34 at 78c04c3d | 1 | Missed |
| `app exchange` | 2 times | 1.01 times at 2059eb32 | 3 pairs | Missed |
| `app arena` | 2 times | [1.5 times](hot-keys.md) | | Missed |
| `app insurer` | 2 times: 3.6 s | 8.2 at dbb1285b | 1 | Missed, and perhaps slower |
| `fan-in` | 2 times: 3.2 s | 6.8 at 6822403e | 1 | Missed |
| `look-ups` | 2 times: 2.5 s | 5.0 at 6ae8ab9b | 1 | Missed |
| `queue` | 2 times: 5.8 s | 9.1 at 78c04c3d | 1 | Missed |
| Live p99 during the night | 45 ms | 92, against 0.6.0's 90 | 3 pairs | Missed, with no gain |
| The same at scale 10 | 75 ms | 108, and 231 in `together` at 78c04c3d | 1 | Missed |
| The least second, in all of these | 0.95 | 0.93 in `together` and in one `app exchange`, and 0.94 in one night. The others had 0.95 or more | | Missed |
| The longest refusal, in all of these | 5 s | 23 s in `tpcc`, and [15 s in `app arena`](hot-keys.md). The others had at most 2.4 s | | Missed |

### Across the boundary

| | Target | Result | Runs | |
|---|---|---|---|---|
| 90,000 lines right, in the database and in billing | 60 s | 50 at dbb1285b | 1 | Met |
| The application's throughput | 70% | 65% at dbb1285b | 1, of five rounds | Missed |

### A year of use

The rows without a run are counts and sizes, from [thirty days](thirty-days.md#the-targets-for-a-year-of-use).

| | Target | Result | Runs | |
|---|---|---|---|---|
| `old`, from 30 to 300 million actions: the night | Within 1.5 times | From 2 to 20 million, 1.6 times at 40e47dcc | 1 each | Not measured at that size. Missed at the smaller |
| A second repair | The same | 1.7 times there: 0.16 and 0.26 s | 1 each | The same |
| `verify` | The same | It must read all that came after the damage | | Not measured, and missed by design |
| Bytes an action, once closed; with UUIDs | 75; 95 | 74.9; 96.4 | | Met; missed |
| The longest write after a restore of an aged backup | 1 s | 0.01 s in one store | | Not measured on a cluster |
| Level over 90 simulated days | Within 10% | History 8%, backup 3%, heap and files 17% | | Met for bytes, and missed for heap and files |
| An upgrade under 25,000 writes a second | No write fails, or waits over 10 s | None failed. 3.7 s at 78c04c3d, and 22 s on a badly contended host | 2 | Met where cores are free |

### Standing targets

The pairs are [of 8c4059c4 and 78c04c3d](#standing-targets-in-turns).

| | Target | Result | Runs | |
|---|---|---|---|---|
| `blocked_s` | 1 | At most 0.74 without kills. 2.3 to 4.1 in the fleet with kills, and the outage's length in `outage` | All | Met, except while a service is down |
| `peak_rate` | No worse than 0.6.0 | 206,250 against 178,125 | 1 pair | Met |
| `chain` | The same | 3.5 s against 3.3. Its longest refusal was 68 ms against 11 | 1 pair | Too close to tell |
| `together` | The same | 45 s, and 0.28 s for a small repair. The host spoilt the run of 0.6.0 | 1 | Not compared |
| `outage` | The same | The repair's times are level. **Live writes fare worse in both pairs** | 2 pairs | Missed |
| `heal` | The same | 3.6 and 3.0 s against 3.2 and 3.2 | 1 pair | Met |
| Resident memory | The same | The largest node is within 1% in every pair. All nodes together took up to 3.5% more | 10 pairs | Met |
| What an operator waits for | 1 s each | A first `cost` takes 1.1 s, and a bulk decision is applied after 1.2 s. 0.6.0 took 1.1 and 1.4 s | 1 pair | Missed |

## The manual's commit

The night ran in turns with 44460707. The fleet and the first run of each application followed it on the same machine, without 44460707.
The host was busier in the first round: 44460707 waited 150 s, and 5e89ff88's three scenarios 200 s. The other rounds waited under 9 s.
The applications' second and third runs had another machine of that kind, and waited 7 and 29 s. The third were slower even before the repair.

| | `repair_s` | `blocked_s` | `drained_s` | p99 before, ms | p99 during | Least second | Longest refusal, s |
|---|---|---|---|---|---|---|---|
| `night`, 44460707 | 6.25, 4.84, 4.48 | 0.39, 0.25, 0.23 | 15.3, 12.2, 11.2 | 24, 15, 11 | 186, 90, 86 | 0.91, 0.97, 0.98 | 0.46, 0.20, 0.15 |
| `night` | 4.48, 3.92, 4.08 | 0.25, 0.24, 0.22 | 10.3, 9.2, 9.8 | 15, 15, 13 | 170, 90, 92 | 0.94, 0.97, 0.97 | 0.29, 0.23, 0.23 |
| The fleet, with 19, 15 and 25 kills | 36.8, 23.1, 31.3 | 2.3, 3.6, 4.1 | 51, 34, 42 | 377, 168, 121 | 6,357, 3,178, 3,850 with a majority | 0.23, 0.50, 0.65 | 21.2, 11.2, 15.3 |
| `app factory` | 19.5, 24.3, 35.2 | 0.23, 0.25, 0.28 | 20.4, 25.2, 36.4 | 17, 19, 36 | 26, 25, 45 | 0.98, 0.98, 0.97 | 0.98, 0.84, 1.52 |
| `app forum` | 9.77, 11.4, 13.8 | 0.20, 0.19, 0.35 | 9.9, 11.6, 14.0 | 13, 15, 21 | 35, 34, 60 | 0.99, 0.98, 0.97 | 0.19, 0.18, 0.42 |

The night's gain in live p99, which [earlier pairs](#earlier-runs-in-turns) showed, did not come back. The fleet's p99 with a majority is higher in each run than in any of dc92c751,
and so than in any of 44460707 beside it. Those ran on another host, so this is a warning and no comparison. It was not traced.

## Standing targets, in turns

One pair each. A cell has 44460707, and then the newer commit: 8c4059c4, or 78c04c3d where marked †.

| | `repair_s` | p99 before, ms | p99 during | Least second | Longest refusal, ms | Largest node, MB | Waited, s |
|---|---|---|---|---|---|---|---|
| `live --rate 150000` | | 32, 42 at the peak | | | | 4,474, 4,474 | 30, 24 |
| `chain` | 3.34, 3.50 | 14, 13 | 19, 21 | 0.99, 0.99 | 11, 68 | 4,463, 4,471 | With the next row |
| `outage --down billing` | 72.4, 71.8 | 76, 93 | 1,581, 2,228 with a majority | 0.74, 0.79 | 363, 740 | 1,306, 1,305 | 56, 130 |
| The same † | 72.4, 71.3 | 40, 106 | 1,253, 1,860 with a majority | 0.78, 0.79 | 436, 734 | 1,318, 1,309 | 4, 35 |
| `heal` | 4.96, 3.96 | 32, 25 | 104, 88 | 0.94, 0.97 | 204, 220 | 4,513, 4,512 | With the next row |
| `operator` | 11.6, 10.7 | 23, 12 | 102, 73 | 0.95, 0.96 | 597, 251 | 4,572, 4,592 | 40, 12 |
| `together --every 1.5` † | 158, 44.8 | 54, 15 | 1,172, 231 | 0.66, 0.93 | 1,834, 615 | 4,763, 4,739 | **2,616**, 128 |

| | Field | 44460707 | Newer |
|---|---|---|---|
| `live` | `peak_rate` | 178,125 | 206,250 |
| `chain` | `near_damage_p99_ms` | 17 | 73 |
| `outage` | `rest_right_s` | 5.3, 6.7 | 6.9, 6.6 |
| | `done_after_return_s` | 10.2, 10.1 | 9.9, 9.5 |
| | `refused_away_from_damage` | 420, 509 | **3,866, 2,900** |
| `heal` | `heal_s`, of two nodes | 3.2, 3.2 | 3.6, 3.0 |
| | `longest_write_ms` | 287, 234 | 240, 168 |
| `operator` | `cost` of a plan, ms: the first; four more | 982; 566 to 667 | 1,103; 742 to 811 |
| | `cost` once done | 1,139; 778 to 826 | 1,068; 763 to 887 |
| | 10,300 decisions saved; applied, ms | 527; 1,358 | 536; 1,160 |
| | The slowest other query, ms. The last few on a plan were not kept | 321 | 268 |
| `together` | `median_small_s`; `slowest_disjoint_s` | 0.64; 1.41 | 0.28; 0.46 |
| | `drained_s` | 251 | 119 |

In the outage, `edit`, `receive` and `scan` are now refused for 0.2 to 0.5 s, which 44460707 never refused. The [stored seal](nobody-up-together.md) is the first suspect.

## Single runs

| | Commit | `repair_s` | p99 before; during, ms | Least second | Longest refusal, ms | Longest write, ms | Waited, s |
|---|---|---|---|---|---|---|---|
| `upgrade`, which took 100 s | 6ae8ab9b | 10.8 | 1,245; 750 | 0.71 | 790 | 22,413 | **2,568** |
| The same, in 40 s | 78c04c3d | 4.32 | 82; 153 | 0.93 | 285 | 3,670 | At most 35 |
| `zone` | dbb1285b | 6.29 | 70; 709 | 0.78 | 638 | 1,073, and 358 on the return | 304 |
| | 40e47dcc | 4.69 | 49; 680 | 0.80 | 523 | 1,073, and 221 | 8 |
| `fan-in` | 6822403e | 6.78 | 17; 35 | 0.99 | 304 | | 22 |
| `look-ups` | 6ae8ab9b | 5.04 | 13; 43 | 0.98 | 209 | | 45 |
| `app insurer` | dbb1285b | 8.21 | 21; 242 | 0.96 | 1,152 | | 63 |
| `tpcc` | 78c04c3d | 33.8 | 15; 249 | 0.95 | **23,461** | | At most 16 |
| `queue` | 78c04c3d | 9.12 | 11; 13 | 0.99 | 1,023 | | At most 16 |
| `old --no-verify --history 2000000` | 40e47dcc | 4.63, and 0.155 for the second | 13; 106 | 0.95 | 291 | | 1 |
| The same with 20 million | 40e47dcc | 7.45, and 0.257 | 22; 91 | 0.96 | 152 | | 21 |

The 23 s in `tpcc` are of a `newOrder` that was rejected in the end, and [such a request waits](bugs/K46-rejections-wait.md). One that succeeded was refused for 11 s. 0.5.0's one run had no refusal, and 0.6.0 was not run.

`failover --rounds 2 --rate 165000`, which is 80% of the peak above:

| Commit | p99 before, ms | Longest write at each kill | At each planned restart | Gap at each kill | Ready after, s | Gaps with a whole group killed, s | Waited, s |
|---|---|---|---|---|---|---|---|
| 6ae8ab9b | 244 | 1,761, 528 | **6,259**, 1,098 | 338, 122 | 1.7 to 3.7 | 4.7, 9.7 | 388 |
| 40e47dcc | 65 | 377, 799 | 444, 448 | 134, 127 | 1.5 to 1.8 | 4.4, 8.7 | 3 |

`boundary --orders 12000` ran once at dbb1285b, on PostgreSQL 18 and [the real orders twice over](across-the-boundary.md#measured), and waited 16 s. It had 91,330 wrong lines, of 2,170 customers.
The repair was published after 12.8 s, the rows were right after 36.1, and all was settled after 50.0, with 13,572 decisions in six groups. `verify` took 27 s. Five rounds kept 62, 62, 67, 71 and 65% of the throughput.

## Earlier runs, in turns

Three pairs each. A cell has the runs of 44460707, and after the semicolon those of the commit. The runs that guided [large repairs](large-repairs.md) and [hot keys](hot-keys.md) are in those entries.

| | Commit | `repair_s` | p99 during, ms | Least second | Longest refusal, s |
|---|---|---|---|---|---|
| `night` | f09d0659 | 4.49, 4.43, 4.20; 3.91, 3.86, 3.51 | 131, 149, 82; 93, 76, 91 | 0.96, 0.97, 0.97; 0.95, 0.98, 0.97 | 0.31, 0.24, 0.19; 0.24, 0.17, 0.24 |
| `app exchange` | 2059eb32 | 9.7, 8.0, 7.9; 7.9, 8.7, 7.5 | 64, 61, 56; 60, 48, 45 | 0.97, 0.97, 0.99; 0.93, 0.99, 0.98 | 1.7, 2.3, 0.2; 0.3, 0.5, 0.1 |
| `app insurer` | 2059eb32 | 7.4, 6.8, 7.2; 6.9, 8.6, 6.9 | 140, 133, 122; **176, 198, 196** | | 0.7, 0.5, 0.5; 0.5, 0.6, 0.4 |
| `fan-in` | 2059eb32 | 7.3, 6.5, 6.5; **10.7, 10.7, 11.2** | 40, 29, 31; 39, 33, 29 | | |
| `look-ups` | 2059eb32 | 5.1, 4.9, 5.3; **6.1, 6.6, 6.1** | 51, 50, 48; 57, 52, 49 | | |
| `queue` | 2059eb32 | 12.4, 9.9, 11.7; **14.5, 14.4, 14.8** | 14, 14, 18; 22, 18, 24 | | 2.3, 0.5, 2.0; 2.2, 2.3, 0.6 |
| `wide` | 1ef11471 | 10.6, 10.9, 8.3; 7.4, 7.9, 6.9 | 913, 778, 905; 311, 453, 350 | 0.57, 0.58, 0.44; 0.87, 0.74, 0.82 | 1.3, 1.5, 1.0; 0.6, 0.7, 0.5 |
| The fleet with kills, and p99 with a majority | dc92c751 | 25.8, 101, 84.2; 25.1, 25.3, 27.5 | 1,794, 2,474, 3,129; 3,129, 2,032, 2,605 | 0.57, 0.76, 0.75; **0.50, 0.50, 0.59** | 6.5, 17.8, 13.2; 14.9, 10.8, 12.1 |
| The same, with dcf8b264 for 44460707 | 116c72ac | 33.7, 46.6, 39.7; 27.1, 29.1, 21.2 | 2,343, 2,654, 4,014; 1,843, 3,654, 3,031 | 0.39, 0.58, 0.63; 0.50, 0.39, 0.46 | 8.5, 14.2, 22.8; 12.2, 12.1, 8.4 |

`fan-in`, `look-ups` and `queue` have since won back what they lost there. In `wide`, `blocked_s` fell from 1.08 to 0.65, and live p50 before the repair **rose from 6.6 to 11.9 ms**.
