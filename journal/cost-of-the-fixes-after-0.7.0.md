# What the fixes after 0.7.0 cost

`./unpick lab bench night --history 0 --no-references --warm-up 20` ran three times on each commit, in turns, on 32 cores that ran nothing else. All six runs were right.
The host kept the later commit's cores waiting more: 71 to 141 s a run, against 28 to 68.

| | 4ce618cff | e4274eb9c |
|---|---|---|
| `repair_s` | 4.22, 3.89, 3.89 | 5.51, 4.33, 4.44 |
| `repair_cpu_s` | 100, 91, 89 | 116, 102, 102 |
| `drained_s` | 9.9, 9.1, 9.2 | 11.6, 9.8, 9.6 |
| `blocked_s` | 0.26, 0.28, 0.22 | 0.44, 0.27, 0.26 |
| Live p99 before the repair, ms | 15, 16, 18 | 21, 16, 44 |
| Live p99 during it, ms | 129, 81, 77 | 111, 91, 116 |
| Longest refusal, ms | 342, 250, 203 | 311, 1,129, 412 |

So the night takes about 14% longer, and as much more CPU. No fix was timed alone. The likeliest cause is that [a repair now checks every jar's records](bugs/N5004-a-hash-changes-a-replay-unasked.md) (N5004), which runs the benchmark's handlers twice.
The two longest refusals are of requests that were then rejected, which now wait for final values (N4010).

`wide`, `chain`, `outage`, `arena` and the peak rate were not timed. What rules now cost an attached database is in [sending each row once](sending-each-row-once.md).

## `wide`, with the coordinator's pages

`lab bench wide --no-references --warm-up 20`, in turns, on 32 cores that ran nothing else. The host's other tenants took more from some runs than any change could.

| Checked, and all right. In brackets, the seconds that the host kept the cores waiting in the whole run | 4ce618cff | 4c1d66655 |
|---|---|---|
| `repair_s` | 7.4 (7), 12.2 (535), 8.6 (246) | 7.3 (9), 19.8 (541), 15.8 (183) |
| `blocked_s` | 0.56, 1.04, 0.60 | 0.62, 1.68, 0.97 |
| `tiny_repair_s` | 0.24, 0.37, 0.39 | 0.24, 0.30, 0.34 |
| Live p99 during the repair, ms | 410, 688, 457 | 245, 1,073, 983 |

We suspected that the new code suffers more from a busy host, perhaps by moving leaders. So it ran again, unchecked, with the time withheld during the repair itself in brackets:

| | 4ce618cff | f3fb48216 |
|---|---|---|
| `repair_s` | 10.6 (23), 10.0 (23), 7.7 (0) | 9.8 (8), 8.3 (0), 9.0 (1) |

No leader moved in any. But the host spared the new code this time, so the suspicion stands untested. On a quiet host the new code took 7.3, 8.3 and 9.0 s, against 7.4 and 7.7.
