# Untuned applications

**The problem.** The exchange, the insurer, the arena and TPC-C had all been used to tune the engine, so their gains
said little about a new user's code. The target was a repair three times as quick as eb0069d9's.

**What was done.** Two applications were written from the manual, without reading the engine. They use only what
eb0069d9's SDK has, so they declare no writes or calls. Their handlers and workloads were timed as first written.

| | Services | Damage | What carries it on |
|---|---|---|---|
| `app clinic` | Diaries, charts, fees | 400 departments' hours are halved | Guards on a day's minutes, scans of waiting lists, two hops of calls, mail |
| `app telecom` | Metering, wallets, interconnect | Two bundles get a tenth of their minutes | Scans of bundles, running balances, calls back that bar a line, card refills, shared counters |

## The first figures

    ./unpick lab bench app NAME --seed N --history 0 --no-references --warm-up 20 --json

The commits ran alternately, on 32 cores of an AMD EPYC, under 25,000 writes a second. The two packages were copied into
the old checkout. There was time for two pairs of each, not three. All eight runs were right. Each cell is eb0069d9, then a9e10e41.

| | clinic, seed 7301 | clinic, 7303 | telecom, 7302 | telecom, 7304 |
|---|---|---|---|---|
| `repair_s` | 13.34, 7.47 | 11.22, 8.18 | 7.59, 4.77 | 7.18, 4.66 |
| Times as quick | 1.79 | 1.37 | 1.59 | 1.54 |
| `actions_repaired`, thousands | 301, 294 | 299, 294 | 317, 316 | 318, 317 |
| `executions_per_action` | 0.98, 0.99 | 0.98, 0.99 | 0.95, 1.12 | 0.93, 1.24 |
| `repair_cpu_s` | 221, 138 | 178, 140 | 141, 94 | 133, 101 |
| `live_cores` | 11.7, 11.7 | 6.1, 11.1 | 6.1, 10.0 | 6.3, 11.0 |
| `log_bytes_per_action` | 1530, 1298 | 1533, 1277 | 1132, 869 | 1115, 918 |
| `live_p99_ms_before` | 34, 14 | 24, 10 | 24, 20 | 24, 12 |
| `live_p99_ms_during` | 63, 49 | 48, 37 | 49, 43 | 50, 47 |
| `longest_refusal_ms` | 2262, 3303 | 841, 2043 | 34, 72 | 61, 55 |
| `decisions` | 4248, 0 | 4124, 0 | 1912, 0 | 1862, 0 |

**The target was missed:** the gain is 1.4 to 1.8 times. The first pair, with the best ratio, ran while the host was busier.

- The clinic's longest refusal and the telecom's executions got worse. Neither was traced.
- The new build uses more cores before the repair, so `extra_cpu_us`, which subtracts those, flatters it, and is left out.
- In small runs, all of the old build's decisions were `fixed-by-hand`. Those are now questions, which `decisions` does not count.

`ScenarioWorkTest` bounds the work of both. Once the engine has been tuned to them, the question needs new applications.

## The operator's guides, followed on the telecom

Six nodes went through twelve repairs: `keep` on a plan and afterwards, `reopen`, questions, two approvers, an outage,
a flood, and two small repairs behind one of 377,059 actions, of which one overtook and the other rightly waited.
`unpick verify` found no error in 489,163 actions, and the provider had exactly the 2,696 refunds that the repairs listed.

| Found | What became of it |
|---|---|
| With the interconnect down, 2 of 1,529 actions were published, since `meter` looks up a rate there. With a constant in its place, all were | The guide says so |
| The fields that wait in an outage are shown only after `apply` | The guide says so |
| A later answer is reopened under its own repair's number | The guide says so |
| A throttled flood took another client's median from 10 ms to 34–51, with all nodes and senders on four cores | The guide no longer promises no delay |
| A plan does not say that it will need two approvers. The first `apply` says so in a `lapse` line | Open. The guide describes it |
| One real fix by hand came with four questions. One had 320 `likely` adds, on a counter that only an internal handler had written | Open. The reference describes it |
| A question says "in the same direction" of an add of 700 to a counter that moved by -200 in all, if it matches one correction | Open. The reference describes it |

## Two more, for 0.7.0

The engine had since been profiled on the clinic and the telecom. Two new applications were written after that tuning, checked at a twentieth of their size, and then timed unchanged. Both declare their writes and calls.

| | `app factory` | `app forum` |
|---|---|---|
| Damage | One line of each bill of materials is doubled | Half of the authors' followers are deleted |
| What carries it on | A tree of calls into shared stocks, whose lots come and go | Scans, and many calls that only the replay makes |
| Actions | 377,596 | 301,859 |
| `repair_s` | 19.5 | 9.8 |
| Live p99 before, and during | 17, 26 ms | 13, 35 ms |
| Longest refusal | 982 ms | 187 ms |
| Broken business rules before, and after | 753, 0 | 269,088, 0 |

These are the first runs, one each, of 5e89ff88a on 32 cores. [The release's runs](runs-of-0.7.0.md) have any later ones. Neither ran on 0.6.0, so **no gain is known**.
They repair 19,000 and 31,000 actions a second, against about 87,000 in the night, for which the engine was tuned. Neither has been profiled. In the small copies of `ScenarioWorkTest`, the factory visits each action three times, and the forum once.
