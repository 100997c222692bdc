# What the fixes of 0.4.0 cost the bad night

`./unpick lab bench night --history 1000000 --no-references --json` ran three times on each commit, alternately, on a machine with 32 AMD EPYC cores
that ran nothing else. Each run had a seed of its own, and all were right.

| | c61fad5d | 0aa3d957 |
|---|---|---|
| `repair_s` | 4.78, 4.05, 3.71 | 4.43, 4.63, 4.91 |
| `extra_cpu_us` | 255, 236, 228 | 277, 283, 283 |
| `log_bytes_per_action` | 808, 795, 793 | 921, 933, 930 |
| Live p99 before the repair, ms | 21.0, 18.2, 19.7 | 21.1, 23.6, 23.7 |
| Live p99 during it, ms | 62.7, 55.6, 55.3 | 66.6, 73.2, 62.2 |
| Decisions | 2,571, 2,502, 2,366 | 2,453, 2,507, 2,452 |
| The whole run's CPU, with loading and checking, s | 1,210, 778, 814 | 1,101, 984, 1,013 |

By the medians, a repair takes 14% longer, with 20% more CPU and 17% more log for each action. The ranges of `repair_s` overlap, and those of CPU and log do not.

Two earlier series had less of the fixes. Against 156c87a0, `repair_s` was 5.05, 4.05 and 5.34 at c61fad5d, and 4.46, 4.84 and 4.12. Against ef8e25da, on a host that often kept
the cores waiting, it was 16.08, 3.56 and 3.19 at c61fad5d, and 4.44, 9.49 and 4.18.
No other scenario was timed. What each fix costs in availability and formats is in [its own file](bugs/README.md).

## The fixes after 0.6.0

The gate for outside effects, the guard of switched fields and the recounts of plans came before any tuning. `lab bench night --history 0 --no-references --warm-up 20`, on 32 cores, in turns:

| | 44460707 | 538690bf |
|---|---|---|
| `repair_s` | 5.1, 4.4, 5.4 | 6.7, 4.4, 4.5 |
| Live p99 during, ms | 123, 94, 155 | 260, 102, 97 |
| `drained_s` | 13.4, 10.9, 14.7 | 15.3, 11.6, 11.5 |

All were right. The slow runs are those whose host kept the CPUs waiting longest, so no cost shows.
