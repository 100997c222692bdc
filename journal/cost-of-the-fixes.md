# What the fixes of 0.4.0 cost the bad night

`./unpick lab bench night --history 1000000 --no-references --json` ran three times on each commit, alternately, on a machine with 32 AMD EPYC cores
that ran nothing else. Each run had a seed of its own, and all were right.

| | c61fad5d | ef8e25da |
|---|---|---|
| `repair_s` | 16.08†, 3.56, 3.19† | 4.44, 9.49†, 4.18 |
| `extra_cpu_us` | 347†, 226, 233† | 253, 294†, 256 |
| `log_bytes_per_action` | 829†, 792, 806† | 898, 916†, 897 |
| Live p99 before the repair, ms | 100.9†, 25.3, 34.0† | 20.4, 43.0†, 23.7 |
| Live p99 during it, ms | 782.3†, 55.8, 66.6† | 58.6, 317.4†, 56.6 |
| Decisions | 2,674, 2,391, 2,417 | 2,452, 2,411, 2,405 |

† The machine's cores waited for their host's during some part of the run: 1,955 s, 204 s and 441 s in all. In the other runs that was 2 s or less.

The two quickest runs of each suggest that a repair takes about a quarter longer, with a tenth more CPU and a tenth more log for each action.
Three runs do not prove that. An earlier series, of c61fad5d against 156c87a0, gave `repair_s` 5.05, 4.05 and 5.34 against 4.46, 4.84 and 4.12.
No other scenario was timed. What each fix costs in availability and formats is in [its own file](bugs/README.md).
