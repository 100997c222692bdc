# A repair's questions

## The problem

A top-up of 60 and a sale of 60 leave the same record, so no rule can say which add was a fix by hand. Release 0.4.0 guessed inside the replay, and put each guessed action to a person.

- `app exchange` left about 27,600 such decisions, though nobody had fixed anything.
- The guess was replay state. The engine and the oracle each had rules for when it ended or passed on, and they disagreed on four seeds.
- It still missed fixes: a top-up of another amount, and an add that was entered again before a reinstatement.
- Pairing waited for a commit every 32 steps, and sent its actions back to be drafted.

Two more families had the same shape, where the record cannot tell: orders that miss their action, and records from before 0.4.0 that lack a mark.

## The design

A question belongs to a repair, has a list, and is closed by a person. No replay reads it.

| Choice | Taken | Rejected, by reasoning only |
|---|---|---|
| Where a list lies | In each partition, which reports its size until the coordinator echoes it | At the coordinator: lists grow with the closure |
| What is stored for fixes by hand | One entry for each moved counter. Its adds come from the index when a page is read | One for each add: a busy counter would cost more than its closure |
| When it is made | As a row switches, from its final steps | While drafting, so that plans show it. Each redraft would have to take entries back, which made the old code slow |
| Exact matches | Found at the switch, within bounds | Found when a page is read: the first page would have to pass every add |
| Whether it is open | Worked out from its closings, its repair's phase and the revocations in force | A stored flag, which stops, revocations and reinstatements would each have to keep |

Direction is kept for each change, not for the net shift. Revoking +30 and -30 together moves nothing, and a fix of either still counts twice.

Moved counters with no add are remembered too. Without that, a reinstatement or a stop would list every sale since the agent began, though only adds after the
revocation can repeat its work. The same record shows that a returning add may itself be a fix, and catches an add between a row's switch and the repair's end.

What a new row starts with counts as an add, since a replay may find the row there. The index first left it out, and so did the simulator's check: work that was entered again, and had created its row,
counted twice after a reinstatement with no question. The widened check fails 1 of the first 300 seeds on that code. An insert now costs two more index terms for each counter that it starts above or below zero, which was not measured.

## Measured

eb0069d9 and 98d5c927 in turn on 32 cores that ran nothing else, with `--history 0 --no-references --warm-up 20`. Every run that ended was right.

| | eb0069d9 | 98d5c927 |
|---|---|---|
| `app exchange`: `repair_s` | 48.4, 45.3, 46.6 | 12.3, 11.9, 14.0 |
| Its decisions | 28,167, 28,015, 28,719 | 516, 523, 576 |
| Its live p99 during the repair, ms | 39, 38, 38 | 49, 48, 45 |
| `queue --scale 0.5`: `repair_s` | stopped at 150 s in all, 69.8, 69.9 | 9.1, 9.1, 8.9 |
| Its decisions | 568, 594 | 0, 0, 0 |
| Its live p99 during the repair, ms | 23, 22 | 28, 25, 33 |

Live writes are a little slower while the shorter repair runs. What the lists cost by themselves was not measured, nor how long they are there.

`tpcc --shape compact --partitions 2 --rate 2000` ran once at full scale, on seven cores of a shared machine. It repaired 340,411 actions, left no decision, and was right.
Four live `newOrder` requests ended as `under-repair`, and the longest was kept out for 90 s. That was not looked into.

## Orders that miss

An undo or amendment whose action history lacks is listed at once, and taken off when a draft has that action. So the hold reaches the coordinator before any frontier that follows the order.
A decision about a drafted call is not listed, since a call that escapes it is asked about again.

`OrderTrail` was to go, and stays. A partition that has lost a call knows nothing but its position, so the question cannot name the run that replaces it. The trail does,
and it covers an order whose own action survives while its caller runs again. Names for calls would replace both.

## Old records

Revoking a grant lists the old orders in its range. A ledger lists each old posting that a person changed, in place of messages to senders, which missed a posting that had moved.
That loses the `send` that mended one, and asks again about those that 0.4.0 asked about. An undo of an old call climbs up to 64 callers, and is refused if it meets a posting or no end.

## What is lost

- A plan does not show fixes by hand.
- A long list may be waved through. Exact matches are first, and `fact` handlers are left out unless they match.
- Undoing a fix can raise a question about the other direction. An exception for it would have been a guess again.
