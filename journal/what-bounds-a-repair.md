# What bounds the repair of coupled keys

## Problem

`app arena`, `app exchange`, `app insurer` and `look-ups` took from 12 to 36 s. We blamed round trips and running ahead, and meant to replay tightly coupled keys
in one process. Timings on a loaded machine could not tell the protocol's waits from the machine's.

So we ran the real machines, stores and pacer on one thread in virtual time, with as many cores as they could use. A commit took 3 ms and a message 0.3 ms. Each step and job took
half the CPU time that it really used, with four jobs at once for each partition. The only live traffic was that on the damage. This was a throwaway, and its times are bounds, not results.

| Two partitions a service | On 32 cores | Virtual time, before | After | Executions an action, before | After |
|---|---|---|---|---|---|
| `chain` | 3.6 s | not run | 1.8 to 2.1 s | 2.1 | 2.1 |
| `look-ups` | 11.9 s | 2.6 s | 2.0 s | 1.3 | 1.4 |
| `app insurer` | 22 s | 3.5 s | 2.5 s | 1.0 | 1.0 |
| `app exchange` | 22 s | 3.2, 6.9 s | 3.1 to 7.3 s | 0.8 | 0.8 to 0.9 |
| `app arena` | 36 s | 10.3, 12.1 s | 6.8, 7.8 s | 5.0, 3.1 | 1.6 |

"After" also has the flatter bookkeeping of the same day, so the counts say more about these changes than the times.

## The budget, and not round trips

On virtual machines of 8 cores, the workers of six scenarios averaged 0.2 to 0.4 cores a node for their whole repair. The floor of [the budget](repair-budget.md) was 0.25.
A partition's worker time divided by that gives about the figures of 32 cores. With the floor lifted, `app exchange` took 24 s and not 49, on a machine that was then full.

So three of the four were bound by CPU for each action. Their profiles are flat, but for `tpcc`, which is below.

On those machines, with `--shape compact --rate 2000`, one run each. "After" has all changes of the day, the budget's too, and every run was right.

| `repair_s` | Before | After |
|---|---|---|
| `app arena --partitions 2` | 85 | 43 |
| `look-ups` | 47 | 28 |
| `app insurer` | 58 | 28 |
| `chain` | 5.9 | 5.0 |
| `queue` | 25 | 9.7 |
| `fan-in` | 36 | 18 |

Arena made 1.8 executions an action after, and 1.4 before. Starved workers do not run far ahead.

## Why not one process

`app arena` is bound by round trips: a rating goes to a duel and back, and each way waits for an entry. Entries every 3 ms, in place of about 9, took it from 8.4 to 6.3 s.
But its damage is wide as well as deep. With almost no waste its workers need 15 s of the same virtual time, so one process that replayed it in order would be slower than the
partitions are now. We did not build that. What would remove the bound is messages that leave before their commit, which [needs a way to take them back](deep-chains.md#why-a-prediction-is-safe).

`app exchange` varies from run to run. We think that is because its order book is keyed by serial numbers, so that each replay finds other chains of calls. A scout cannot follow their scans.

## Scouts in wide damage

Most of arena's waste was the scouts'. One counted as fruitful after eight predictions, however shallow, and then the next was sent at once. Each lifted the pace over all that it had passed.

| `app arena`, one run each | Virtual time | Executions an action | Workers' time |
|---|---|---|---|
| As it was | 10.3 s | 5.0 | 47 s |
| No scouts and no pace | 10.5 s | 5.9 | 67 s |
| No scouts | 8.4 s | 1.65 | 17 s |
| No scouts, and a fixed width of 128 | 18.2 s | 1.05 | 15 s |
| Of 512 | 8.1 s | 1.23 | 15 s |
| Of 2,048 | 6.4 s | 1.78 | 19 s |
| **A scout must lengthen its chain every 16 steps** | 7.8 s | 1.73 | 19 s |

A fixed width does as well here, but a chain needs a far smaller one. Halving the width in place of quartering it, and longer samples, were within the noise.

The pace blames the wrong partition. One that waits beyond a gap repeats its first few visits, narrows, and then holds everybody up while it grows again. It now widens fourfold
when the frontier passes its whole window without many repeats. Without that condition on repeats, a chain of look-ups swung between two widths, and `WorkIsLinear` failed.

## Refusals

The long refusals in arena are all purchases whose handler said "Not enough coins", while the player's balance was still being redrafted. In exchange they are cancellations that succeed in the end.
Both last until the repair reaches the present, since the right answer is not known before. They miss the target of 250 ms, and [a time limit would meet it with wrong answers](one-fence.md#rejections).

## Work that is not linear

| Cause | What we did |
|---|---|
| Sweeps past a notice's interval | [Ages in the postings](notices-by-cell.md#the-age-of-a-read) |
| A chain through a looked-up counter redid its whole window of 32 at each hop, and each time asked again | The pace narrows to 8 at over 85% of repeats, and counts replays that wait. Sweeps keep to it. A question is answered once, and a counter's answer has no other cells |
| A replay-only call's position holds its path, so at depth 64 it takes hundreds of bytes, several times over | Pages share the paths of neighbours, and the queue logs it once |

The check failed about one seed in 5,000. It then failed 5 of 7,000 runs of the check alone, which is one seed in 28,000. In those that we looked into, the short history happens to have almost no
damage, and the long one has chains of retries or of look-ups, at three to five times the cost for each unit. That cost is bounded by the limit on depth and by the pace, and we have not seen it grow with history.
But the check is right that a chain's positions take the square of its depth, and we left it as it is.

## TPC-C

It had never finished, because each live scan passed over all of its partition's uncommitted rows. A shelf now sorts those once, when the first scan after them comes.

Over two fifths of its workers' time then went on weighing replays against the limit on rows. A new order changes rows with over a hundred texts, which could not fit if each were at its limit,
so the past of each was loaded. Our first fix searched once a row, and not once a text. It gained nothing (15.1 s of workers' time against 16.0): the cost was the one cold read of each row.
A partition now remembers the longest text that it has ever written, and weighs by that first (10.1 s). One long text, or data from 0.3.0, brings the old cost back.

At full size, on 8 cores, it then ran two nodes out of their gigabyte of heap. A run before that had scraped through, in 181 s. A warehouse is one key, which cannot switch before
the repair reaches the present, and each changed cell had a tree and a cache of its past. Most have one step and are read once, so both now come only when needed. That took about a
quarter off a draft's objects. One run then took 93 s, and one with two gigabytes 70 s. Both were right, and deliveries waited 4.7 and 7.9 s. The margin is small, and the cure would be to keep a large key's
final steps out of the heap.

## Queues and shared totals

| Virtual time, and the heap of all groups | A quarter | Full size | Four times |
|---|---|---|---|
| `queue` | 1.3 s, 102 MB | 3.7 s, 273 MB | 8.3 s, 939 MB |
| `fan-in` | 0.8 s, 163 MB | 4.9 s, 437 MB | 24 s, 849 MB |

The workers' time is linear in both. A key's draft stays in the heap until it switches, at about 2 KB for each job of the queue, so a queue of 400,000 needs more than a node's gigabyte.
