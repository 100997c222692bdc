# Revoking an amendment's author left the runs that it had caused elsewhere

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A call that only the amendment had let succeed kept 999998. Reopening the same amendment gave 0.
- **Cause:** Since the fix of N183, a revocation voided runs only of the actions that its principal had ruled on.
- **Fix:** A repair that has nothing but the revoked principal's orders is void as a whole, as if it were reopened.
- **Test:** `TakenBackOrdersTest.revokingAnAmendersAuthorEndsTheRunsThatItCausedElsewhere`.
- **Also:** Such a repair also changes values for good, so a run is not reworked just because a value changes under it (`RulingSet.revokesToo`).

## Where the amendment had joined another plan

Such a repair is not void, since its other rulings stand. Reopening it had the same fault, with no revocation at all. A comparison of twin clusters found that, and [N526](N526-joined-amendment-brings-a-price-back.md).

- **Fix:** A take-back names the repairs that it *shakes* (`RulingSet.shaken`), and their runs are reworked like later ones. A reopening changes nothing but what it takes back, so each value that it changes is swapped.
  A revocation also cancels requests, so there a value is swapped only if it goes back to what it was before the shaken repair.
- **Test:** `JoinedPlansTest`.
- **Measured:** In 3,680 random twins, those with a joined plan and no later repair differed 15 times before, and once after. All twins together: 90 and 50. In 34 of those a fact is asked about, with another cause or in place of a run that never took place.
- **Still open:** The plan took a value from *a* to *b*, and the revocation takes it to *c*, on which the action fails. If *b* was the amendment's, the run on *a* is right. If *b* was a request of the same author, which the plan's other ruling had uncovered,
  the run on *b* is right, and the run on *a* would charge a revoked value again. The action's record is the same in both. So it is when a later repair has replaced *b* before the take-back. The run on *b* is kept, nothing is sent, and a person is asked
  (`aRunEndsAlsoIfTheRevocationChangedTheSameValue`, which is expected to fail). To tell them apart, every draft, notice and amendment would have to carry the ruling that it comes from.
- **Without the fix:** With the repair not voided, the test finds 998 owed for 0.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
