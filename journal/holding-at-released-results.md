# Holding only at released results

An action in doubt whose kept run would bring a revoked value back is held at "the results that it had". In 0.6.0 those were its last revision's, even if nobody had approved that repair.
`keep` then paid them ([N2509](bugs/N2509-hold-rests-on-a-revoked-value.md), [N2510](bugs/N2510-second-revocation-counts-no-relapse.md)). Each fix had added a way to look behind a stopped repair, and the last compared repairs' numbers
([N2143](bugs/N2143-stop-after-another-repair-relapses.md), [N2505](bugs/N2505-stop-goes-by-repair-numbers.md)).

**The rule.** A hold goes by the last revision whose results its receivers were allowed to get. [The rules of replay](../docs/internals/replay.md#relapses) define that.

## Options

| Option | Result |
|---|---|
| Look behind revisions since a stopped repair (0.6.0) | Six stories were left wrong. Deleted, with `voidWith`, `noteTakenBack` and the comparing of numbers |
| A spike: count revisions up to the first of a withheld or stopped repair, as the coordinator sees them at each brief | Ten lines fewer, and it passed the four stories of N2509 and N2510. It failed `aStopLeavesARelapseThatWasAcceptedMeanwhile`. By reading, partitions could be told different lists, and a stopped repair counted again as soon as its take-back had ended |
| Send every withheld repair's own list too, and theirs in turn | Not built. It grows while waits overlap, and forgets all once nothing waits |
| **One list for each attempt, and one bit in each revision** | Chosen. The bit says that the revision before it was still withheld, so that one never counts. No list of stopped repairs is needed. The accepted relapse above stays |

The list is stored with the repair, since `verify` needs it. A draft that has published nothing is made again when the list changes. Otherwise a plan that was drafted before an approval would forget what that has paid.

## What we had guessed wrong

A random test of ten orders for each of 500 seeds compared each hold with the card's balance (`WithheldResultsTest`, which keeps 40).

- **"Nothing leaves after a withheld revision."** It does if that revision left the effects alone, or if a later one changes them back: the outbox then drops the unsent change. A hold behind those would have taken back a payment that was right. So a revision waits only while it differs from the last released one by a withheld repair's work.
- **"A repair that is done is released."** A take-back is charged to the stopped repair's limit, which is often 0. It counts as withheld until something is granted to it, and so does the repair that it takes back.

## Cost

- A repair that follows a withheld revocation can leave an action in doubt at the revoked value, if that is what its receiver still has. It is an ordinary `now-rejected`, as if the revocation had come second.
- One seed in 500 held at an older payment than the receiver's last. A withheld revision had been replaced, brought back by a third repair, and then approved. `keep` would go back to the older amount, which had been paid and approved before. Following that needs a second baseline, which [came later](bugs/K414-held-at-an-older-payment.md).
- Approving a withheld repair has the open plans drafted again, and also a repair that has its turn and has published nothing.

## Verify

The oracle took the engine's word for whether an action is held, and let it have almost any earlier results. It now works both out (`Hold`, `Released`), from the coordinator's lists and not from the engine's bits.
For a hold after an earlier doubt it makes that doubt's kept run again, on the values of then.

| Planted wrong store (`ForgedHoldsTest`) | 0.6.0's oracle | Now |
|---|---|---|
| Held at a withheld price | `verified` | `wrong` |
| A relapse that is not held | `verified` | `wrong` |
| A held add that overwrites its counter ([N2506](bugs/N2506-held-add-of-an-earlier-plan.md)) | `verified` | `incomplete`, and an error where the oracle knows that the code was there |
| The recorded run, where the kept run has a better fee. Only missing code would explain it | `verified` | `incomplete` |
| A hold by a release that recorded no list | `verified` | `incomplete` |

- The oracle's rule for a kept add whose row is back had never run: it asked `Run.write`, which hides a write that waits. The allowance for 0.5.0's records had covered for that.
- **The stricter oracle found needless holds** (seeds 758956278264 and 758956278569). The engine checks that an earlier doubt's kept run gives that doubt's results, and left out which rows the run had knowingly replaced. It then fell back to holding.

## Seed 472051110092

An edit was revoked, a withheld reinstatement brought it back, and a third repair removed its row. It is held with no results, as its last released revision has none. That is right.
The old `RelapsesAreCounted` compared it with the withheld revision. That check now holds the recorded lists to the states that the coordinator has shown, and also looks for missed relapses after a loss.
