# Deep chains across services

## Problem

`lab bench chain` passes one value round three hot rows, 100,000 hops deep. The first engine never finished it. At a
twentieth of the size its frontier moved about 25 hops a second while live traffic added 200, and it had made 4.6 million
executions for 19,740 drafts. Two things were wrong. Each hop waited for a commit. And each partition ran ahead along its hot row with
inputs that were about to be amended, so the whole chain was redrafted once for every hop.

## Designs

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
of the frontier. So repeats still survive somehow, and the 6.0 that we blamed on the simpler rule may have been the same thing. We have not found how.

## Why a hint is safe

We first designed hints as uncommitted state that the receiver must undo when the sender's term ends. That needs an undo log, and
has a hole: the receiver's last report may say "idle", so the frontier can pass a draft that rests on a hint that was never committed.

What we built does not trust the sender at all. A hint is a guess at a call's input. It is taken only at or above the receiver's
own low mark, holds that mark until the committed amendment arrives, and is taken back after 500 ms otherwise. To every other
partition, the receiver merely looks slow. The simulator sends false hints to check this.

## What is left

A hop now costs 350 to 500 µs, against the 100 µs that 10 s for 100,000 hops allows. It crosses three thread wake-ups and a socket,
and the same threads also commit and publish. The design that would remove that is drafting tightly coupled partitions in one
process. It was not built: that process needs the others' history, which breaks "each service repairs its own data".

The cost elsewhere: a partition that waits holds up all its other drafting, since the queue is in position order. The night never
enters this mode (0.75 executions an action before and after).
