# Revoking an amendment's author left the runs that it had caused elsewhere

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A call that only the amendment had let succeed kept 999998. Reopening the same amendment gave 0.
- **Cause:** Since the fix of N183, a revocation voided runs only of the actions that its principal had ruled on.
- **Fix:** A repair that has nothing but the revoked principal's orders is void as a whole, as if it were reopened.
- **Test:** `VoidRunsTest.revokingAnAmendersAuthorEndsTheRunsThatItCausedElsewhere`.
- **Also:** Such a repair also changes values for good, so a run is not reworked just because a value changes under it (`RulingSet.revokesToo`).
- **Still open:** If the orders had joined a plan with other rulings, or a filter covers only some, the repair is not void. A run elsewhere does not say which of a repair's rulings it rests on. Voiding them all would bring back what the others removed, as in N183. Such an action is asked about, but keeps that run (`VoidRunsTest.alsoIfTheAmendmentHadJoinedAnotherPlan`, which is expected to fail).
