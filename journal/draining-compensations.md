# What compensations wait for

## The problem

At `night --scale 10` they needed 80 s after the repair. We asked whether the receivers were the bound. **They were not.**

[A trace](patches/trace-the-outbox.patch) printed each outbox's queues once a second. This is `night --partitions 1 --rate 500` on eight cores of a busy machine, one run, so trust the order and not the seconds.

| Seconds after the repair | What held it | In flight |
|---|---|---|
| 0 to 5 | Netting, and a sweep of each queue, at 256 effects a log entry | Nothing |
| 0 to 8 | The review of open decisions. One that ended after a follow-up was thrown away, and begun again | Nothing |
| 8 to 12 | A sweep that claims permits, and the copies of the moves | Bookings |
| 12 to 16 | A sweep for the grant, and the postings | 512 to 769 of 1,536 |
| 16 to 22 | Mail: the review of open steps, and three sweeps | Nothing |
| 22 to 35 | Mail: one window of 24 for each log entry | 2 to 24 of 24 |

Nearly every stage did a fixed amount for each log entry, and a leader spaces its entries to suit live writes. Worse, it spaces light entries further apart, and 24 outcomes count as light.
The send gate was not among the waits: no posting or mail was ever `HELD`.

The outbox's own code was 8% of the leaders' threads during the repair, and 16% afterwards. The reviews' searches were 41% afterwards.

## Changes

| Change | Why |
|---|---|
| A leader drains at once while a sweep or netting has more to do, or half a window has landed and more waits. It does so only with fewer than two entries under way | A stage then goes at the thread's pace, or the commit's. A live write waits for one more page at most |
| A review of decisions is announced before the next begins | It frees all that was changed before it |
| A search reads no action that it has visited | Reading is most of a visit |
| The oldest open effect is found without streams | Each report asks for it. It was a seventh of the outbox's time during the repair |

## Measured

**No gain has been shown.** The changes were not timed on a quiet machine, and none by itself. These runs had eight cores of a machine at a load of 40 to 135, where the thread and not the spacing of entries sets the pace.
All are `night --partitions 1`, and the figure is `drained_s` less `repair_s`.

| | Before | After |
|---|---|---|
| Scale 1, traced and profiled | 35 s | 36 s, without the third change |
| Scale 0.3, both found right | 7.1 s | 7.3 s |
| The same, later | Cut off after 150 s; then 10.1 s | Cut off after 150 s |

The two that were cut off left no figures, and were not traced. `night --scale 10` on 32 cores should decide whether the first change stays.

## A search that nobody waited for

A second trace also printed each review's start and end: `night --scale 4 --partitions 1 --rate 500`, on eight busy cores, one run each.
A coordinator that had reviewed no steps yet searched them as soon as any outbox waited, for epoch 0. That took in all 60,000 steps of the repair, and could free nothing. The search that mail needed began only when it had ended.
Now nothing is searched for epoch 0, and a search of steps is dropped once more is released.

| | Before | After |
|---|---|---|
| Steps of all searches | 5,770 | 1,427 |
| From the repair's end until the first correction leaves | 39 s | 24 s |
| Until the last has | 53 s | 42 s |

Mail itself went at 2,000 to 4,000 effects a second in both, as the machine's load allowed. That is its window, [below](#not-done).
What is left before it is one review of decisions (5 s), a sweep that claims the postings (4 s), the grant (1.5 s), and the postings (8 s).

## One hot key

`app arena --scale 0.4` was profiled once, in the same way, and nothing was changed. The ladder's own jobs were 17% of all drafting, and their profile is flat.

| Of the ladder's jobs | Share |
|---|---|
| Filing the draft | 38% |
| The handler, with its reads | 16% |
| Reading what a row held, only to bound the action's size (`replacesTooMuch`) | 11% |
| Running the record again, to see whether the handler strays | 9% |
| Finding the action | 8% |

That second run is 14% of all drafting, and is repeated at each visit of an action. Remembering its result is the cheapest next step. No one of these would halve the time.
A purchase reads coins that any duel may still change, so [it cannot be released early](bugs/K46-rejections-wait.md).

## Not done

| Option | Why not |
|---|---|
| A wider window for mail | It is the promise that a crash turns at most 32 mails into decisions. So mail's roofline is 24 for each commit and exchange, in each partition: about 6,000 a second at 4 ms |
| Larger pages in each entry | Live writes would wait for them |
| Permits for a whole repair, and not for each effect | It would save two of the sweeps. A grant is all or nothing, so that a repair past its limit sends nothing, and claims are what count it |
| Reviews on the workers | It is the next bound. The search reads history that is not committed yet, and the outbox |
