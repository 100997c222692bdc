# The runs behind 0.5.0's figures

These are the runs behind [the figures of 0.5.0 and 0.6.0](figures-of-0.6.0.md), with the command and the machine given there.
Other entries have the runs that guided their own work. Each was right unless it says otherwise.

## How the time was spent

An earlier attempt lost most of its runs to time limits that ended the oracle's check. A checked run takes 75 to 145 s, of which the repair is often a twentieth, so three pairs of one scenario take 12 minutes.
We had about 65 minutes. So the night got three pairs, and most scenarios one run or pair: enough to show a target missed by a factor of two, but not a gain of a fifth.

The night's check takes 31 s, against 15 at eb0069d9. Probably that is releasing the effects that wait for decisions, since other scenarios' checks did not grow.

## The night

In turns, with `--warm-up 30`. The host held the CPUs up for 24 s in the first run of eb0069d9, and for at most 4 s in the others.

| | eb0069d9 | a6826c21 |
|---|---|---|
| `repair_s` | 5.25, 4.14, 4.79 | 4.69, 4.36, 3.90 |
| `drained_s` | 8.9, 7.5, 8.2 | 10.1, 9.2, 8.8 |
| `extra_cpu_us` | 257, 264, 276 | 298, 278, 265 |
| Of which deferred | 70, 79, 83 | 112, 106, 96 |
| `log_bytes_per_action` | 927, 922, 915 | 845, 843, 843 |
| Live p50 before, ms | 8.1, 6.9, 7.2 | 7.2, 6.8, 6.9 |
| Live p99 during, ms | 62, 57, 53 | 62, 51, 53 |
| `refused_away_from_damage` | 3, 5, 5 | 7, 3, 5 |

The ranges of `repair_s` overlap. From its end until the last compensation is answered takes 4.9 s, where it took 3.4. That was not traced.

## Other shapes

One pair each, in turns, with `--warm-up 20`. Each cell has eb0069d9, then a6826c21. The host held up the first `insurer` for 30 s in all.

| | `repair_s` | Executions an action | `extra_cpu_us` | Log bytes an action | Live p99 during, ms | Longest refusal, ms |
|---|---|---|---|---|---|---|
| `app insurer` | 12.2, 7.7 | 0.98, 0.99 | 556, 431 | 2,626, 2,394 | 136, 125 | 33, 206 |
| `fan-in` | 12.6, 5.5 | 0.98, 0.98 | 176, 103 | 1,173, 532 | 38, 38 | 70, 34 |
| `look-ups` | 6.4, 5.6 | 1.38, 1.40 | 228, 207 | 913, 949 | 53, 43 | 89, 66 |
| `app arena` | 31.1, 33.0 | 1.62, 2.21 | 587, 631 | 2,497, 3,143 | 36, 35 | 21,964, 25,988 |
| `queue`, a6826c21 alone | 14.0 | 1.0 | 256 | 953 | 24 | 516 |

`arena` left 3,038 decisions before, and 18 now.

After [tuning](tuning-repairs.md), 1c66a4f8 ran each once more, on another quiet machine. Only `queue` had eb0069d9 beside it, which took 150 s and was stopped before its check.

| | `repair_s` | Executions an action | `extra_cpu_us` | `live_cores` | Live p50 before, ms |
|---|---|---|---|---|---|
| `app insurer` | 6.03 | 0.99 | 289 | 11.0 | 3.2 |
| `fan-in` | 4.80 | 0.98 | 52 | 9.7 | 3.1 |
| `look-ups` | 4.75 | 1.39 | 131 | 9.4 | 3.5 |
| `app arena` | 25.4 | 1.99 | 358 | 10.9 | 3.8 |
| `queue` | 8.40 | 1.0 | 190 | 9.2 | 2.9 |

Do not compare these `extra_cpu_us` with those above. Live traffic now [spends idle cores](live-latency.md#the-gaps), which are subtracted, and gives them up in a repair.

There `backup` restored 350 MB in 1.05 s, which the disk wrote in 0.21. `live` held 225,000 writes a second at a p99 of 37 ms, for 49 µs of CPU each, and failed twice at 232,000.

## Ten million actions

`night --scale 30` ran once at 2464114a, in the usual heaps of 4 GB, on a quiet host. It repaired 10,594,189 actions in 199 s, on 20 cores, and drained in 332 s. That is 53,000 actions a second, against the night's 81,000.
Live p99 rose from 14 to 243 ms. **We stopped it before its check**, since it had missed its 90 s, and by the night's figures the check would have taken over ten minutes.

## A contended host

The first `noisy`, `failover` and full replay, at 2464114a, lost 261 CPU seconds to their host in 252 s. So `noisy`'s quiet p99 of 63 ms is too high a base for its 54 ms in the flood and 22 with a slow node,
and the flood got only 4,900 writes a second. Writes resumed 106 ms after a kill, and the replay took 5.2 s.

## The last runs

62a7bcfd ran the night in turns with eb0069d9 on two machines, both contended. Each cell has eb0069d9, then 62a7bcfd. The second machine's waits of 123 and 238 s include `app exchange` and `tpcc`.

| Machine | Waited for the host, s | `repair_s` | `drained_s` | Live p99 before, ms | During |
|---|---|---|---|---|---|
| 1 | 638, 767 | 9.04, 6.87 | 17.2, 18.7 | 159, 123 | 414, 313 |
| 1 | 216, 43 | 11.20, 5.07 | 21.0, 11.3 | 69, 17 | 444, 237 |
| 1 | 29, 4 | 7.09, 4.45 | 12.0, 8.6 | 40, 25 | 133, 193 |
| 2 | 111, 123 | 5.39, 3.44 | 9.5, 8.2 | 27, 9 | 76, 111 |
| 2 | 39, 238 | 7.01, 7.52 | 11.2, 14.1 | 36, 14 | 125, 385 |
| 2: 62a7bcfd alone, cut off in its check and not counted | 69 | 4.41 | 9.3 | 11 | 139 |

**Live p99 during the night has probably got worse since a6826c21**, which had 51 to 62 ms on a quiet host. It is above eb0069d9's in the last three pairs, although it starts lower,
and it was 193 ms in a run that hardly waited for its host. It was not traced, and no quiet machine ran this pair. First suspects are [a repair's larger share](live-latency.md#a-repair-on-a-full-node) of the leader's thread, and the budget's higher tolerance.

`app exchange` took 10.2 s there, against [7.3 to 8.1](drafting-in-bulk.md#on-a-cluster) on an earlier build and another host. `tpcc` took 39.3 s, and eight minutes with its load and check.

## What the fixes of 0.6.0 cost

`night`, in turns on one machine of 32 cores. Only the last pair had a quiet host. The fixes of N2040 to N2095 mostly came after fd198f5e.

| Run | Right | Actions | repair_s | blocked_s | drained_s | extra_cpu_us | p50 before, ms | p99 before | p99 during | Longest refusal, ms | Largest node, MB | live_cores | log_bytes_per_action | Whole run, s | CPU, s | Waited for the host, s | Seed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 63cfa9c3, 1 | yes | 354306 | 4.153 | 0.255 | 8.903 | 99 | 4.4 | 26.9 | 127.5 | 45 | 4523 | 13.51 | 823 | 118.968 | 1197.84 | 84.81 | 203916845383697 |
| fd198f5e, 1 | yes | 354547 | 8.188 | 0.400 | 21.572 | 119 | 21.0 | 63.7 | 442.4 | 228 | 4548 | 9.47 | 943 | 134.056 | 1249.0 | 428.31 | 223655779779362 |
| 63cfa9c3, 2 | yes | 354449 | 4.175 | 0.233 | 9.354 | 91 | 4.6 | 16.8 | 131.1 | 47 | 4528 | 13.5 | 822 | 96.821 | 1055.51 | 138.13 | 133997273294353 |
| fd198f5e, 2 | yes | 354430 | 4.513 | 0.341 | 10.055 | 97 | 4.6 | 15.9 | 229.4 | 93 | 4543 | 13.53 | 904 | 92.939 | 1077.83 | 64.63 | 169551297280336 |
| 63cfa9c3, 3 | yes | 353603 | 3.819 | 0.229 | 8.678 | 193 | 3.4 | 20.1 | 106.0 | 57 | 4522 | 8.96 | 813 | 89.844 | 1025.25 | 6.86 | 161597949881730 |
| fd198f5e, 3 | yes | 353467 | 3.869 | 0.248 | 8.365 | 184 | 3.3 | 25.7 | 79.9 | 57 | 4553 | 9.51 | 896 | 90.767 | 1030.24 | 2.28 | 275996704220770 |

`app exchange`, on a quiet host. Its longest refusal got worse in each pair.

| Run | Right | Actions | repair_s | blocked_s | drained_s | extra_cpu_us | p50 before, ms | p99 before | p99 during | Longest refusal, ms | Largest node, MB | live_cores | log_bytes_per_action | Whole run, s | CPU, s | Waited for the host, s | Seed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 63cfa9c3, 1 | yes | 204830 | 6.961 | 0.130 | 26.115 | 275 | 4.1 | 18.4 | 49.2 | 194 | 4554 | 13.38 | 2115 | 128.913 | 1444.26 | 1.63 | 115044608401398 |
| fd198f5e, 1 | yes | 202248 | 7.831 | 0.145 | 27.781 | 281 | 3.6 | 15.1 | 41.7 | 218 | 4528 | 12.11 | 2042 | 132.053 | 1471.69 | 7.22 | 25447799764839 |
| 63cfa9c3, 2 | yes | 200604 | 6.199 | 0.143 | 24.775 | 445 | 3.5 | 31.6 | 50.4 | 134 | 4527 | 10.17 | 1987 | 103.255 | 1232.32 | 1.56 | 267799246417849 |
| fd198f5e, 2 | yes | 202906 | 8.236 | 0.136 | 30.443 | 471 | 3.6 | 17.3 | 42.5 | 711 | 4532 | 10.48 | 2106 | 111.596 | 1359.55 | 3.93 | 96862424814264 |
| 63cfa9c3, 3 | yes | 196809 | 7.564 | 0.139 | 28.380 | 342 | 5.6 | 33.8 | 51.2 | 94 | 4549 | 11.43 | 1974 | 111.428 | 1361.46 | 14.0 | 240921066970647 |
| fd198f5e, 3 | yes | 198420 | 7.076 | 0.123 | 25.640 | 249 | 3.5 | 12.3 | 42.0 | 322 | 4539 | 12.5 | 1940 | 106.03 | 1293.2 | 2.33 | 167106290103867 |

`night` again at ae7b9a19, which seals a repair before it switches keys. Only its first run had a contended host. `refused_away_from_damage` rose from 5 or 6 to between 166 and 226.

| Run | Right | Actions | repair_s | blocked_s | drained_s | extra_cpu_us | p50 before, ms | p99 before | p99 during | Longest refusal, ms | Largest node, MB | live_cores | log_bytes_per_action | Whole run, s | CPU, s | Waited for the host, s | Seed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 63cfa9c3, 1 | yes | 353596 | 3.621 | 0.238 | 8.369 | 111 | 4.0 | 26.4 | 87.6 | 48 | 4541 | 12.2 | 824 | 114.282 | 1212.0 | 2.9 | 124101417838257 |
| ae7b9a19, 1 | yes | 354046 | 4.973 | 0.327 | 13.831 | 116 | 3.7 | 15.9 | 101.4 | 366 | 4552 | 11.47 | 904 | 122.558 | 1290.52 | 46.21 | 275401310320019 |
| 63cfa9c3, 2 | yes | 354423 | 3.814 | 0.221 | 8.836 | 192 | 3.5 | 23.6 | 79.4 | 89 | 4534 | 9.48 | 825 | 91.776 | 1061.09 | 4.09 | 93808851249594 |
| ae7b9a19, 2 | yes | 354459 | 4.676 | 0.210 | 11.299 | 110 | 3.6 | 14.2 | 75.3 | 214 | 4542 | 12.01 | 907 | 92.934 | 1090.45 | 3.89 | 220147328415302 |
| 63cfa9c3, 3 | yes | 353899 | 3.994 | 0.212 | 8.722 | 180 | 3.0 | 10.8 | 75.3 | 40 | 4528 | 9.19 | 809 | 89.166 | 1012.73 | 1.91 | 187952390906675 |
| ae7b9a19, 3 | yes | 354400 | 4.439 | 0.235 | 11.341 | 117 | 3.8 | 20.6 | 84.5 | 215 | 4527 | 11.68 | 904 | 92.292 | 1078.65 | 2.89 | 259585466838043 |

`night` at 96dce8a0, with the later fixes, on a quiet host. The median repair takes 23% longer than 0.5.0's, and the ranges do not overlap. Those of live p99 do.
`refused_away_from_damage` was 162, 151 and 161, against 7, 1 and 2. `repair_messages` rose from 178,000 to 292,000. The median of `extra_cpu_us` fell, but that is no gain: `repair_cpu_s` was 99, 93 and 94, against 91, 83 and 83.

| Run | Right | Actions | repair_s | blocked_s | drained_s | extra_cpu_us | p50 before, ms | p99 before | p99 during | Longest refusal, ms | Largest node, MB | live_cores | log_bytes_per_action | Whole run, s | CPU, s | Waited for the host, s | Seed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 63cfa9c3, 1 | yes | 353881 | 3.962 | 0.290 | 9.016 | 103 | 4.0 | 17.4 | 119.8 | 55 | 4537 | 13.16 | 822 | 119.897 | 1289.48 | 9.11 | 107441687614344 |
| 96dce8a0, 1 | yes | 354031 | 4.609 | 0.242 | 12.201 | 114 | 3.9 | 18.7 | 104.4 | 254 | 4556 | 12.43 | 958 | 124.875 | 1308.78 | 6.41 | 25381012023690 |
| 63cfa9c3, 2 | yes | 353296 | 3.664 | 0.221 | 8.449 | 188 | 3.4 | 24.1 | 116.7 | 41 | 4514 | 9.23 | 819 | 88.157 | 1035.44 | 5.72 | 129593498567714 |
| 96dce8a0, 2 | yes | 353666 | 4.307 | 0.271 | 11.276 | 119 | 3.6 | 19.7 | 96.8 | 194 | 4562 | 11.55 | 952 | 94.083 | 1084.13 | 3.15 | 38945135790347 |
| 63cfa9c3, 3 | yes | 354189 | 3.693 | 0.204 | 8.420 | 184 | 3.0 | 8.8 | 73.2 | 35 | 4524 | 9.12 | 810 | 89.032 | 1023.02 | 1.92 | 222852847854661 |
| 96dce8a0, 3 | yes | 353755 | 4.531 | 0.229 | 11.239 | 158 | 3.4 | 22.3 | 91.6 | 220 | 4560 | 10.16 | 939 | 93.732 | 1063.08 | 0.95 | 269934365885757 |

`app exchange` at 96dce8a0. The host was contended in the first and the last run. The ranges of `repair_s` overlap. **One run refused a write for 3.1 s, against a target of 1 s, and draining takes 40% longer.** Neither was traced.

| Run | Right | Actions | repair_s | blocked_s | drained_s | extra_cpu_us | p50 before, ms | p99 before | p99 during | Longest refusal, ms | Largest node, MB | live_cores | log_bytes_per_action | Whole run, s | CPU, s | Waited for the host, s | Seed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 63cfa9c3, 1 | yes | 201113 | 8.576 | 0.159 | 29.728 | 269 | 5.9 | 27.5 | 48.4 | 113 | 4555 | 14.16 | 2214 | 136.419 | 1523.84 | 37.26 | 95898213477001 |
| 96dce8a0, 1 | yes | 198013 | 8.053 | 0.160 | 40.563 | 251 | 3.8 | 22.5 | 47.4 | 3093 | 4530 | 13.62 | 2025 | 147.249 | 1690.8 | 3.78 | 154861133574985 |
| 63cfa9c3, 2 | yes | 204431 | 7.049 | 0.127 | 25.461 | 320 | 3.3 | 10.2 | 49.7 | 233 | 4533 | 11.04 | 1951 | 105.498 | 1269.69 | 2.51 | 224636401174483 |
| 96dce8a0, 2 | yes | 197045 | 8.741 | 0.170 | 40.217 | 268 | 3.7 | 15.2 | 43.5 | 734 | 4540 | 13.35 | 2187 | 121.07 | 1534.93 | 1.41 | 144815934956817 |
| 63cfa9c3, 3 | yes | 204221 | 7.951 | 0.122 | 28.979 | 383 | 3.4 | 21.9 | 54.8 | 630 | 4538 | 10.84 | 2083 | 110.466 | 1332.33 | 5.88 | 9425014548809 |
| 96dce8a0, 3 | yes | 202124 | 8.090 | 0.141 | 42.392 | 284 | 6.6 | 23.7 | 61.4 | 193 | 4567 | 12.94 | 2076 | 128.562 | 1589.24 | 35.56 | 214537984482258 |
