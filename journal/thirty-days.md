# Thirty days stay cheap

Two costs grew with the age of a cluster.

## One forgotten decision kept all history

The horizon stopped at the oldest open decision, and did not move while any plan was open. At Tidewell's rate that adds about 213 GB a day to each copy (extrapolated).

| Option | Verdict |
|---|---|
| Answer `keep` for the person | No. `keep` can change values, and the audit trail would show a judgement that nobody made |
| Move the horizon past the decision, and keep a copy as a decision | No. Every listing and order would need a second kind of decision, and a result that arrived later would fall below the horizon unseen |
| **Move the decision to a question's list first.** Its pin lifts, and the horizon moves by the old rule | Chosen. Questions already have their commands, console view, metrics and webhooks |

The limit is a quarter of the retention, so disks can be sized by one rule. A question belongs to a repair, so each lapse is an empty follow-up by `$unpick`.

Wrong guesses:

- **Effects that wait for a lapsed decision should be left too.** Each partition lapses by itself, so one could release what another had not yet left (simulator seed 220, with expiry forced). They now go on, since nothing can change them.
- **A listed decision always has its history.** Not in a partition that was resumed from before the lapse (175 and 363).
- **A repair needs no ruling.** One without any was never briefed, and never ended. Having none now counts as one.

A repair that needs approval still holds history without limit, since stopping it must bring everything back.

## A day of idempotency keys

Each write probes every index run of the last day. At eb0069d9, with 22 million keys and the index not cached, p99 rose from 17 to 260 ms (one run, on a shared machine).

| Option | Verdict |
|---|---|
| Filters for keys alone, in hourly files | Not built. It needs 54 MB for each partition's day, and a new format. False hits would still reach the disk for more than one write in a hundred |
| Trust the date in a key | Not built. Only the Java client's keys have one, and clocks can be wrong |
| **Read each key's pages on other threads first** | Chosen. It is a hint, so it cannot change an answer. It is on only while index reads wait for the disk |

`PrefetchTest` counts the owner's bytes from disk: none. With 300,000 keys, p99 was 31 ms warm and 21 to 28 ms cold (32 cores, one run, at 44239164).
**43 million keys are not measured:** loading them over HTTP had not ended after ten minutes.

## The targets for a year of use

| Target | Result | |
|---|---|---|
| The night, within 1.5 times for ten times the history | 4.63 s under 2 million actions, and 7.45 s under 20 million: 1.6 times (40e47dcc1, 32 cores, one run each). The longer history also has more traffic on the damaged rows, and left 4,133 decisions against 2,460. Slices [double or triple its reads of the index](history-in-slices.md#what-thirty-runs-cost-a-repair). 300 million were not run: the check alone took 465 s at 100 million | Missed |
| A second repair of its counters, the same | 0.155 and 0.257 s in those runs: 1.7 times. Its reads no longer follow the counter's history: [under 500, from 16,676 and 33,409](counters.md#a-second-repair-of-the-same-counter) | Missed, by 25 ms |
| `verify`, the same | It [skips what came before the damage](verify.md#starting-late), and must read all that came after | Missed |
| 75 bytes an action, and 95 with UUIDs | [74.9 and 96.4](history-in-slices.md#bytes) | Met, and missed |
| No write over 1 s after the restore of an aged backup | [0.01 s](history-in-slices.md#a-restored-store), in one store with no cluster around it | Met there |
| Level within 10% over 90 days | [Nothing trends up](history-in-slices.md#ninety-days). From least to most, history varies by 8% and the backup by 3%, but heap and files by 17% | Met for bytes. The rest is within 8% of its middle |
| An upgrade under 25,000 writes a second | See [its runs](coordinated-restart.md#measured) | |

Stores of all five releases are opened by tests. So are backups of 0.5.0 and 0.6.0, the two releases that made any.
