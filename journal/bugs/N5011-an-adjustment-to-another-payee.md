# A posting to the wrong account was adjusted by 0

**Found by** an outside check of the core, by a model.

**How it showed.** 500 had gone to Mallory for Ann. The repair sent one adjustment of 0, ended as `compensated`, and left the money where it was.

**Cause.** An effect was adjusted whenever its kind, reference and currency were right. Its payload may name the payee too.

**Fix.** `Operations.haveOnePayee` asks the kind for the difference of each payload from itself. That has no amounts left, so what remains says where it goes. If the two differ, the effect is reversed in full and sent again.
If the kind refuses a difference of nothing, only one changed number is adjusted.

| Also considered | Why not |
|---|---|
| Adjust if only numbers differ | An account may be a number |
| Adjust if just one number differs, as the gross sum counts | A net and a tax differ together, and a kind may have no `worth` |
| Take the members that `reversedBy` changes for the amounts | A reversal may set a flag, and leave the amount |

**Cost.** A payload whose memo changes with its amount now takes two requests.

**Test.** `AdjustmentsTest`, of which four such cases were seen to fail.
