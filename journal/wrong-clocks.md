# What may hang on the wall clock

With two of three clocks 25 hours ahead, a retried "add 100" added 200: keys were looked for from `now - 24 h` on. The runbook
said so, which did not make it right. The same search missed a key that was recorded under a clock that was behind, once that clock was set.

| How a key ends (argued, not timed) | |
|---|---|
| Never, while its history lasts | The simplest. But every keyed write would search thirty days of index, and a program that uses a key again each week would lose writes unseen. |
| The coordinator's rule for retention: subtract each jump of the clock | It compares dates with positions. A request that an idle partition takes under a slow clock gets an old position, and a jump back and forth sums to nothing. |
| By the leaders' own running time, with a mark every ten minutes that ties it to a position | No date is read at all. Chosen. It costs one small value, and time that is lost with a leader only makes keys last longer. |

The rest of that kind:

| | Under a wrong clock | |
|---|---|---|
| Retention | Already counts uptime. | |
| Receipts, tokens | Ahead, they are refused early, which is safe. Behind, a token outlives its date. | Left: a token's date comes from outside. |
| A receiver's deduplication window | Behind, an outage was not counted, so a repeat could arrive after the window. | A key in doubt is now looked up or asked about. A clock that resumes just where it stopped still cannot be told from a short outage. |
| A request's time | All requests of a batch had one, so "since the 91st" undid all 100. A slower leader dated new requests before old ones. | Each time is now above the last, across leaders. |

A request's time is not simply its position, though that is unique too. Positions never go back, so after one start with a clock two months
ahead, `--since` would be useless for two months. Times follow a clock that is set back by more than linked nodes can differ.

**Why the checks missed it.** The simulator skews clocks by a second at most, and its oracle compared the same recorded times as the
engine, so it agreed with whatever they were. No test asked which requests a person had meant. `WrongClockTest`, `RequestTimeTest` and
`DeliveryTest` now assert the balance, the count and the mail.
