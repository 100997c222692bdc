# What the fixes of 0.4.0 cost the bad night

`./unpick lab bench night --history 1000000 --no-references --json` ran three times on each commit, alternately, on an otherwise idle machine with
32 AMD EPYC cores. Each run had a seed of its own, and all six were right.

| | c61fad5d | 156c87a0 |
|---|---|---|
| `repair_s` | 5.05, 4.05, 5.34 | 4.46, 4.84, 4.12 |
| `extra_cpu_us` | 273, 221, 242 | 292, 249, 263 |
| `live_cores` | 5.17, 5.97, 5.70 | 5.49, 5.75, 4.76 |
| Live p99 before the repair, ms | 21.1, 22.5, 20.7 | 21.5, 22.5, 29.2 |
| Live p99 during it, ms | 68.6, 57.9, 58.9 | 58.9, 62.5, 51.5 |
| Decisions | 2,504, 2,400, 2,434 | 2,477, 2,457, 2,551 |

The ranges overlap in every row, so three runs show no cost. The median CPU for each repaired action is 9% higher. No other scenario was timed.
What each fix costs in availability and formats is in [its own file](bugs/README.md).
