# Effects that move, and outcomes that stay unknown

## The problem

The outbox knew an effect by its action and name. When a repair made an earlier request succeed and a later one needless,
it saw one effect gone and one new. The provider got send, send and void for one booking, and a refused void left it
booked twice. An application from outside the project had 5,564 right bookings voided in one run.

## Why no check saw it

The checks had the same idea of identity as the engine. `EffectCheck` followed each action's effect, so that void and that
send were both right by it. The simulator did make such moves, and passed. Tidewell makes none of a booking.

Now `ProviderCheck` takes every reference under which one action lost an effect and another gained one. It knows only
payloads, and allows each repair's net change, the old before the new. The other references keep the check by effect, which
also catches a receiver that goes back a stage. Both planted faults are caught: `twin-elsewhere-missed` at seed 420 and
`new-before-old` at seed 444. In a fault run, `cluster/moved-booking-voided` gave 101 duplicates and 92 wrong effects.

That planted fault was missed twice first, and each time the run "covered" moves and was right:

1. The new service declared only `perKilo` of the tariff that it looks up. Fields go by number, so it read `base`, and no
   booking ever moved.
2. Its twins had the keys `night-2` and `night-3`. A partition is a CRC modulo the count, and with two partitions such
   neighbours always share one. The service now picks its keys by partition.

## The design

A changed effect waits until its epoch is done. Then the partitions of its service that changed effects go through a round:
each offers digests of what it has too many and too few of, one partition for each reference pairs them, and the surplus is
handed over with its key, answer and any operation in doubt. Equal payloads pair first, and then what is left of each reference.
The second kind of pair needs no rule of its own: the survivor holds the wrong thing, which the outbox already knows how to put right.

Only this was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Net as each action is published | The twin may come later, and publishing has no order across keys. |
| Net within a partition | Two desks that book one slot are two keys. The result would depend on the number of partitions. |
| Pair at the coordinator | Every changed effect of the cluster would pass through one log. |
| Tell every sibling everything | The bytes grow with effects times partitions. |
| Leave an operation in doubt where it is, and let the survivor wait | A second repair then needs chains of such promises. Moving the operation ends each round clean. It loses a late report of the old attempt. |
| Go on without a sibling that is down | That is the fault again. Only siblings that changed effects are waited for. A filter of their references in their reports would narrow it further, and is not built. |

## Late rounds

A round runs while later repairs publish, and a stop's take-back nearly always meets the stopped repair's round. Three seeds (66001096, 70016438, 70019300) had one root:
the take-back closed the statuses of an unsent change at once, though its round could still move the effect. A right booking was voided and sent again, and a message that
arrived at a closed entry was corrected without waiting for a decision.

| Option | |
|---|---|
| A round passes over a dropped change (built first) | The drop can come between the give and the take. It also loses a move whose other half a later repair makes |
| Let no repair publish while a round is open (argued) | One sibling that is down would stop all repairs |
| A round has the same outcome whenever it runs (**chosen**) | It goes only by what its own repair wanted. A change is dropped in the round of the repair that changes it back. What an entry sets aside is listed in all its later repairs |

`LateRoundsTest` holds that as a law over random moves. With the first option it failed at its 4th and its 35th seed, where the simulator had needed 20,000.

## A repair with two rounds

A round offers what its repair lists, and then the questions of earlier epochs. After the coordinator has gone back, one repair can be published in two epochs, so a question from its first was offered twice.
It was handed two twins. What it set aside for the second took the name of what it had set aside for the first, and a payment that stood was then in no entry (seed 432147914002). The second step now leaves out what the repair lists.

## Cost

`OutboxBenchmark`, 100,000 changed postings in one partition, for each effect. Its times were too noisy to use.

| | Before | After |
|---|---|---|
| Publishing | 1.14 puts, 277 bytes | 1.14 puts, 279 bytes |
| From then until all is sent | 3.37 puts, 884 bytes | 5.48 puts, 1,033 bytes |

`lab bench night --history 0 --scale 0.2 --rate 1000 --shape compact --partitions 3`, on 32 shared cores at a load of 35 to
100. Seconds from `repair_s` to `drained_s`, three runs each:

| | Without netting | With |
|---|---|---|
| The engine that published in order, and four hops a round | 2.3, 3.5, 2.4 | 4.4, 3.6, 5.6 |
| The engine that publishes by key, and two hops if nothing pairs | 5.1, 3.6, 6.8 | 4.7, 2.6, 3.4 |

The first row led to a trace of one run: a round took 0.11 to 0.27 s, and three lie on the way to the last correction. So the
first pass now also tries the second's offers. The second row shows only that the noise is larger than the cost. Compensations
no longer overlap publishing, which no round can win back. It has not been measured on a quiet machine.

A plan's counts net pure moves within a partition, at one look-up for each effect that is gone or new. Twins elsewhere
would need the round itself, so there a plan errs on the high side.

## An unknown outcome

"Doubt is sticky" had one exception: a refusal cleared it, since the contract told providers never to refuse a key that they
had carried out. Real ones answer 400 to a used key and 410 for an old one. Every fake receiver kept the contract, and the
simulator's never refused. They now refuse keys whose answers were lost, and `refusal-ends-doubt` is caught at seed 196.
The price is that a true refusal after a lost answer reaches a person as `outcome-unknown`, and not as `refused`.

## Failing effects

A lane had one queue, oldest first, and rested after 16 failures in a row. That assumed that a receiver fails for everyone
or for nobody, as the tests' receivers did. With 20,000 references that always fail, the good ones never got a turn. Retries
now have their own queues and a quarter of the window, and only what keeps failing rests. On three nodes, ten good effects
behind those 20,000 arrived within a second. A receiver that is down now gets three attempts of each effect before the rest applies.

## Corrections in an outage

Corrections waited for every partition to confirm that no follow-up was coming, and no follow-up can end while one is down.
The checks healed every outage before they looked. After 30 s of silence the coordinator now releases them, at the risk of a
second correction. Thirty seconds is a guess: well over an election or a restart.
