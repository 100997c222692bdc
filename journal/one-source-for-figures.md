# One source for a repair's figures

A trial of the console at 0.6.0 found a decision's plan that showed GBP 130 and then needed 2,210 (N3012), tiles and needs that differed from `repair show` (N3011), and kept work counted as `re-executed` (N3006).
Each time one fact was worked out in two places.

## Money

A plan added up the change to history. A permit counts the move from what the receiver holds. The two differ wherever something has not left:

| Case (all in `MoneyTest`) | Shown before | Moves |
|---|---|---|
| An earlier correction waits for the decision that the plan makes | 90 | 180 |
| An earlier repair is withheld | 10 | 100 |
| The live payment has not left | 90 | 5 |

| Option (argued) | |
|---|---|
| Keep the old sum, and add a second for limits | Two sums named gross, of which the prominent one is not what `--max` checks. |
| Take the greater of the two | `--max` with the sum that really moves would be refused. |
| Count from the receiver, and work that out again when asked | After publishing, an entry no longer says whether its receiver held nothing or the right thing. `repair cost` would leave the tally. |
| Count from the receiver, and store that with the repair's revisions where it gives another sum (`Holdings`) | Chosen. Earlier repairs have none, so their costs still match their tallies. |

The price is that nets no longer add up over repairs: a waiting correction is in both repairs' sums, as it always was in both counts.

Two things move without being the plan's own, and `repair cost` now searches for both. Waiting corrections that a `keep` only frees leave on the first approval. Effects that rest on receivers' answers count against this one.
Both are upper bounds. The second is not added to the default limit: the limit in money grows in proportion, so a guess would loosen both, and an approval would wait for a search of every partition.

`SumsAreExact` now reads the stored starting points, so it no longer checks them. `StepsAreAsShown` does, against the provider's own books, and now also for sales that are not right yet.
Its first form covered every sale, and failed on 1 of 200 seeds (200112889776): an attempt was in doubt, which no plan can see through. Its second left those out, and failed on 1 of 200 others (59304587355), where the
provider was busy. By elimination an attempt was in flight when its action was drafted, and was then not sent. A forecast was not made again when an attempt landed, so that plan stayed 20 off.

### A forecast follows the outbox

That was one case of a kind: a forecast was made once, from an entry that goes on changing.

| After the draft (all in `MoneyTest`) | Shown before | Moves |
|---|---|---|
| The payment in flight fails | 90 | 5 |
| An earlier repair's reversal is refused | 5 | 100 |
| A doubt is answered with `lost` | 90 | 5 |
| A doubt is answered with `happened` | no outside effect | one |

| Option | |
|---|---|
| Draft an action only when none of its steps is in flight | Argued. A slow receiver would hold up every plan, and answers about doubts come at any time. |
| Queue the action to be drafted again | Argued. It runs handlers for nothing, and a repair that is being applied cannot go back behind its frontier. |
| The outbox notes which actions' entries it has filed, and each open draft of those is counted again in the same batch | Chosen. Nothing is stored. Live effects that no plan or repair has touched are not noted. |

The first test of this had a fault of its own. It jumped the clock, so the receiver's answer had not arrived when it looked, and it would have "still broken" after any fix.
`StepsAreAsShown` covers sales that met a busy provider again.

### A take-back counted another repair's step

The record check found it (seed 873473). A repair had reversed a fee and had yet to send the new one. A second dropped that send and was stopped, and its take-back brought it back.
The send left on the first repair's claim, rightly. But the take-back counted from the receiver too, and showed EUR 77.37 under a limit of 48.07, which was all that its approval let go.

| Option (argued) | |
|---|---|
| Charge the step to the take-back | A stop would hold up what an earlier repair was allowed, and half of a move would be paid twice. |
| No repair counts a step that another pays for | A plan would hide money that its approval sets moving. Its limit is checked against its sum, so the two agree already. |
| A stop's take-back does not count it | Chosen. The forecast asks the function that names a step's payer. Claims are untouched, and they alone let a take-back's money go. |

`PermitsTest.aTakeBackDoesNotCountWhatAnEarlierRepairHasYetToSend` showed EUR 1 before. Until that step has left, both repairs still list it as pending and as still to go.

## Kept

The summary had a count of kept actions, but only for the repair that had asked, and only as a footnote. It is now a status, so listings, exports and `verify` have it without code of their own. An effect that a person leaves standing has it too.
An action's status is derived, so earlier releases' actions are listed as `kept`. Their stored tallies and the stored statuses of their effects stay as they were.

## Needs and orders

The console and the commands each guessed from a repair's orders whether it could be stopped, and what it needed. The coordinator now says so in `next`, from the same functions that refuse the orders.
`summary?examples=false` left out later answers in order to be cheap. It has them now, and the console polls less often when they are slow to count.
