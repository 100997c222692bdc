# Deep chains across services

## Problem

`lab bench chain` passes one value round three hot rows, 100,000 hops deep. The first engine never finished it. At a
twentieth of the size its frontier moved about 25 hops a second while live traffic added 200, and it had made 4.6 million
executions for 19,740 drafts. Two things were wrong. Each hop waited for a commit. And each partition ran ahead along its hot row with
inputs that were about to be amended, so the whole chain was redrafted once for every hop.

## First designs: a hint for each hop

All runs are `--shape compact --rate 1000` on 8 to 16 cores of a busy machine, one run a row.

| Design | Commit | Scale | Executions an action | `repair_s` |
|---|---|---|---|---|
| Run ahead freely; a commit for each hop | `ed4ba0d` | 0.05 | 235 | never ended |
| Wait for the parent when most work is wasted; forward amendments as hints before they commit | `e00d084` | 0.2 | 2.3 | 13.1 |
| The same | `fcc0ede` | 0.3 | 10.4 | 30.1 |
| Also trust every committed amendment | not kept | 0.3 | | not ended after 70 s |
| Hints carry a wave number, and only the latest wave is trusted | `2007ab2` | 0.3 | 2.0 and 1.1 | 20.0 and 18.7 |
| The same, but stop waiting for a kind of call after eight stalls, with no strides | `47b01ea` | 0.2 | 6.0 | 24.1 |
| Wave numbers and strides again, at full size | `73a9410` | 1 | 8.8 | 37.7 |

The 10.4 puzzled us. We guessed at hints that timed out, and at the stride growing back. Counters showed neither: no timeout, no
stride, and exactly half of every window was a repeat. A hint sent in the last moment of running ahead is wrong, but is trusted,
and travels down the whole chain one hop in front of the right one. Nothing ever merged the two, and each stall could start
another. Numbering the waves lets the one behind kill the one in front within a lap.

That is not the whole story. The full-size run again made nearly nine executions an action, with drafts never more than a hundred hops ahead
of the frontier. So repeats still survive somehow, and the 6.0 that we blamed on the simpler rule may have been the same thing. We never found how, and
replaced the design.

## Second design: a scout

Even without repeats a hinted hop cost 350 to 600 µs, against the 100 µs that the target allows. It crosses three thread wake-ups and a
socket, and a real network would add its own delay. Calls that appear only in the replay got no hints at all, and made about 30 hops a second.

We had dismissed drafting coupled partitions in one process, because each service should repair its own data. The way round is that
**the one process only predicts**. A scout starts at the frontier, asks partitions for the recorded actions of the rows that it changes,
replays them in memory, and sends each partition the inputs that its calls will get. The partitions draft thousands of hops on those at once, and
their real amendments confirm each other. Every action is executed twice, and nothing that the scout says is relied on.

`--shape compact --rate 2000` on 16 cores of a busy machine, full size, one run a row, each right.

| Scenario | Design | Commit | Executions an action | `repair_s` |
|---|---|---|---|---|
| `chain` | Hints and waves (20 cores) | `73a9410` | 8.8 | 37.7 |
| `chain` | Scout, asking for one page at a time | `68bea5e` | 2.1 | 8.8 |
| `chain` | Scout, asking ahead | `515632c`, with a sooner siege | 3.4 | 6.7 |
| `chain` | The same, keeping predictions after they are confirmed | `440778f` | 2.1 | 4.9 |
| `vanishing-chain` | Scout, asking ahead | `c5af8f7` | 0.2 | 2.9 |
| `appearing-chain` | Hints and waves, at scale 0.03 | `06fb8f0` | 50 | not ended after 100 s |
| `appearing-chain` | Scout, asking ahead | `c5af8f7` | 2.1 | 18.1 |
| `appearing-chain` | The same, remembering gaps | `73d63fa` | 2.2 | 6.0 |

The 3.4 looked like the old repeats. By reading, an amendment from an early, wrong draft could arrive for a call with no open guess, and spoil
the row from there on. A partition now holds to a prediction until the frontier passes it. We did not trace that run, so this cause is inferred.

The 18.1 was not the scout's fault. To publish a write we look for the row's next published write, and that search walked over every later
draft. So any repair that newly sets one cell many times was quadratic, and only the scout got far enough ahead to show it. `history.Gaps`
remembers such stretches.

Choices that were argued and not built:

- **The coordinator as the scout.** It would run services' code, on the one group that every repair needs.
- **Sending all recent actions to the scout.** Its cost would follow unrelated history. Asking by row follows the closure.
- **Starting a scout wherever a chain is noticed.** It starts from inputs that may be stale, so it needs a search upstream and restarts. Holding
  the low mark makes the frontier stop at one final action, which also elects the scout.

## Why a prediction is safe

We first designed hints as uncommitted state that the receiver must undo when the sender's term ends. That needs an undo log, and
has a hole: the receiver's last report may say "idle", so the frontier can pass a draft that rests on a hint that was never committed.

What we built does not trust the sender at all. A prediction is a guess at a call's input. It is taken only at or above the receiver's
own low mark, and holds that mark until an amendment says the same. If the frontier reaches it first, it was wrong. That replaced a timeout, packet
numbers and waves. To every other partition, the receiver merely looks slow. The simulator sends false predictions to check this.

## What it costs elsewhere

- The night never starts a scout: 0.74 executions an action before and after.
- A partition that follows a scout drafts no further than the scout has got. In a simulated application with look-ups, which a scout cannot
  follow, wrong scouts took 6 s of a 26 s repair. A scout refuted before 32 confirmations now doubles the evidence that the next one needs.
- A chain that never visits a row twice costs the scout a round trip a hop, where a hint cost half of one. Not measured.
- Chains through look-ups still cost a commit a hop. See [ending-under-load.md](ending-under-load.md).
