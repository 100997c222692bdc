# Checks without excuses

The oracle took a doubt's kept run from the engine, any question excused its outside effect, and the simulator never took a group back in time.
So the checks could not see the places where most open bugs were.

## The oracle

It was ported from the rule's words in docs/reference/repair.md, without reading the engine's change. The two agreed on the first runs of seeds 1 to 1,000. Later differences:

| Found by | Wrong | Cause |
|---|---|---|
| Seed 63 | Oracle | An insert that gives a counter 0 has filled it in |
| Seed 92000316 | Oracle | It took step 2 with a fact's code, where the patch's code was no fact |
| Seed 93000055 | Oracle | A rejected call also depends on the reads of its failed trials |
| Seed 93000637 | Oracle | A repair names the horizon only if its rulings reach it |
| A run with losses | Engine | A scan after the handler's own insert or delete was not answered from the record |
| The upgrade from 0.3.0 | Both | That release ended a prefix sooner, so a kept run took today's keys. A checkout kept the total of one line of six |

The last showed only because the two went wrong differently. That is why the three laws (`StateFollowsOrders`) use no oracle: they compare twin clusters.
Release 0.4.0 failed them on 33 of 200 seeds, most by its guesses about fixes by hand. The new engine failed none of 1,500.

## Questions about effects

A question now explains only the payloads that it shows, and must name the right one. The first version was too strict: a correction in doubt can arrive, and a later
repair can change what is right. The recipient then holds a version that the question does not show. Real fault runs met that, and 1,500 seeds did not.
Showing that correction's text would let the check be exact.

## Lists of fixes by hand

| The checker demanded each add that | Seeds that failed |
|---|---|
| goes the repair's way, where the histories before and after it differ | 16 of 400. In those traced, the add had found the right value, or only a replay made it |
| also really found a wrong value | 4 of 700 |
| and is not asked about by its citation, nor listed by an earlier repair. Chosen | 0 of 900 |

## Losses

A twin cluster cannot judge a loss of live actions, since the record itself differs. The oracle replays what is left instead, told by the simulator what was lost.
It judges only the end, because a repair can be done before anybody has noticed the loss.

- The first version brought a group back within 100 ms, and 9 of 200 seeds issued a lost position again. The clock relies on a resume taking over a second, so a group now halts for 4 s.
- The earlier recovery failed 21 of 600 seeds, all silently: a replica with no actions was taken for one started empty, a second loss dropped the first one's clean-up, and a client's retry sent its effects again.
- **Open.** A lost position can still be issued again, in about 2 of 900 runs with losses. Those traced had two resumes. The `Losses` checker reports it.
- **Not covered.** After a resume of the coordinator the orders in force are read from the stores, so a dropped order is left to `SetbackTest`. Those runs have no patches and no expiry. No run starts a group empty.

## Upgrade runs

| From | Seed | Result |
|---|---|---|
| eb0069d9 | 276585071 | Wrong: 3 mails, by the check that was too strict |
| eb0069d9 | 2159620646 | Right, 1,280,806 actions |
| c61fad5d | 2025020451 | Stopped after it had shown such mails too |
| c61fad5d | 2637832553 | Right, 1,277,308 actions |
| 54952cf | 1215927622 | Wrong: the scan above |
| 54952cf | 2239915283 | No result: the nodes refused the earlier `layout.json`, since mended |
| 54952cf | 138739950 | Right, 1,286,997 actions |

At 8316009c the runs from eb0069d9 and 54952cf were right. The one from c61fad5d (seed 1356711392) was wrong, with one `wrong_records` and nothing else. It had given a
`replace` on a plan and then discarded that plan, which drops its verdicts. The check looked for the verdict all the same, and now passes over discarded plans.

## Seeds that fail at 916eeeac

Of 1,500 fresh seeds, 4 failed. A seed repeats only at its commit. The causes are read from the failures, and not confirmed.

| Seed | Shows |
|---|---|
| 95000719 | A lost position is issued again |
| 95000547 | After a resume with the coordinator, a void leaves for a hold that does not stand |
| 95000648 | A `no-compensation` question says that a hold was sent, though a step is in doubt and the receiver has nothing |
| 95000240 | An action stays kept while its code is missing, and the oracle expects `handler-missing`. Probably the oracle's fault |
| 5100790 | A failed call is `handler-missing` after a take-back, and `call-failed` without that order. The rows agree |
| 5100298 | A call that moves to depth 33 runs, and is not asked about as `too-deep` |

At 8316009c, 3 of 2,000 fresh seeds failed. All three lose history, and none is traced.

| Seed | Shows |
|---|---|
| 77100197 | A lost and redone repair asks `read-lost`, and the same orders without the loss do not |
| 77100831 | After a resume, with expiry, a revoked agent's rejected request is never revised |
| 77101172 | After a resume, a payment stands that should not |

All of these were [traced later](rare-seeds.md).

## Lapses

Two excuses came in with lapses, and are narrower now.

| Checker | It excused | Now |
|---|---|---|
| `EffectsHappenOnce` | Anything at the receiver of a lapsed effect | The note's "Sent" and "Right" are held to the receiver and the oracle, as a decision's are. `lapse-misstates-what-was-sent` plants a wrong one |
| `CompensationsWait` | Any decision that was 37.5 days old | Only one that its partition lists as lapsed when the compensation leaves |

With every run made to lapse, 9 of 79 seeds first failed on a note's "Right". In the two that were opened, the horizon was still behind the lapsed actions, and later repairs reached them.
The note is not rewritten then. The manual now says so, and an effect whose action a later repair has revised keeps the old excuse. After that, 193 such seeds passed, with 1,424 lapsed effects and 1,178 lapsed decisions.
