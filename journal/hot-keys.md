# One hot key

## Problem

`app arena` took 24 s, and 17 of them were one key's visits, one after another. `queue` is nothing else. We meant to draft a key's independent rows side by side.

All figures are of [the rig](patches/virtual-time-rig.patch): real machines and stores on one thread, with two partitions a service and a cold compiler. Each is one run on a busy machine.
**Equal runs differ by a fifth,** so trust the counts and the shares of a profile over the times.

## Why not side by side

With the ladder's jobs counted at a tenth of their time, `arena` took 9.1 s in place of 14.7. The rest is round trips and partitions' threads. So no design for one key could gain over 1.6 times.

| Option | On paper, from the ladder's profile | |
|---|---|---|
| Judge a job's visits in parallel, and file them in order, judging again those that meet | A fifth of a visit must stay in order, and about a third would meet, since regulars play often. About 1.8 times | Not built. It needs a draft that threads can share, and does nothing for a queue |
| Give each worker a stretch of time and a copy of the draft | The same meetings become whole second visits. About 1.7 times | Not built |
| Keep the spilled rows' bytes in the heap | About 8% | Not built |
| Five times the store's memory | Measured: 69 µs a visit, not 78, and nothing for other keys | Not kept |
| **Take the waits and the reads off the key's path** | Reads are a third of a visit, and waits over a quarter of the time | Chosen |

## What each change gained

| Change | Its own effect |
|---|---|
| Used cells lie in one flat table. Writes that two runs share are not hashed | They were 17% and 8% of `tpcc`'s drafting, and are 9% and 4% |
| A sweep reads only the header of a record whose run it would drop | `tpcc`'s sweeps took 7.7 s, not 16.3 |
| A job needs room only past its share of its leader's memory, not past 1 MB | A node runs one job with room at a time. 1,401 of `tpcc`'s jobs asked for it, beside 3,418 that drafted, and with 5 MB none did. **The wait is not measured:** the rig has none |
| Scans let go of what the frontier has passed, and a draft with long scans stays in memory | Their weight had pushed `queue`'s draft out, and the next scan walked 100,000 deleted rows again, for 1.5 s |
| A hot key's next job starts before the last is merged, and before its spill or its postings are committed | `queue`, warm: its worker was busy 86% of the time, and is 97%. It took 4.9 s, not 6.3, in part on a quicker host. `arena` did not move |
| Spare workers make a hot key's reads ahead of it | A visit of the ladder fell by about a quarter beside other keys', for 43 µs on other workers. `arena` did not move: the window held it |
| First visits earn credit against repeats, and the window stays at 1,024 while that lasts | `arena` took 9.0 s, not 12.0, with no more executions |
| The front widens only while most visits were queued before their jobs | `fan-in` took 5.1 s, not 7.8, and logged 597 bytes an action, not 858 |

Together, `arena` went from 14.7 to 8.5 s. `exchange` did not move, at 5.1 s. With the same day's changes to publishing, `tpcc` went from 17.6 to 13.7 s, and its jobs from 371 to 297 µs an action.

## The window

Repeats come in bursts: a second wave of messages passes over all that the first had. One sample of that took a partition from 4,096 to 32 or 8, and the others then waited for it. For half of `arena` some partition was that narrow.

| `arena` | Seconds | Executions an action |
|---|---|---|
| As it was | 11.5 | 1.96 |
| Narrowing at 40% of repeats, not 60 | 13.8 | 1.74 |
| At 75% | 12.6 | 2.42 |

With reads ahead, whose executions count:

| | | |
|---|---|---|
| As it was | 12.0 | 2.31 |
| Only a fourth visit to a position narrows it far | 11.7 | 2.44 |
| **Credit of two repeats for each first visit** | 9.0 | 2.32 |
| Of four | 8.8 | 2.69 |

We had guessed that `arena`'s repeats were shallow. They are not: its best player's duels are a true chain, but a small part of the window. Credit bounds the waste whatever its shape.
It trebled the work of a plain chain, whose scout is sent only once the window is narrow. So only jobs of eight keys or more earn it.

## The front

A front of 4,096 visits had been added for the night. In `fan-in` each of 5,000 tills has just its next sale queued, so that front was all of history. The totals got their calls scattered over it,
and rewrote a page of the listing and of the counter's chain for most of them. With the narrow front alone it took 5.8 s. The night took 1.97 s with that, and 1.90 with the rule above.

## A slip

At first a hot key's next job started before its last visits were counted. In a chain the window then slid along with it, and `ChainTest` made 18,462 executions against a bound of 12,000. They are now counted first.

## Left

- A visit of the ladder still takes about 65 µs, and no part has over an eighth. Encoding its spills is 13%, and could move to another worker.
- A rejection still [waits for its key's switch](bugs/K46-rejections-wait.md). In `arena` nothing declares its writes, and duels change a balance until the present. So no proof could release it sooner, and only a repair of under 5 s would meet that target.
