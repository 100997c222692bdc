# A narrowed revocation voided the runs of a decision that it did not cover

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** An undone price was charged again.
- **Cause:** Revoking a decider voided its repairs' runs for all actions, by time alone.
- **Fix:** Only the action whose own verdict ends loses that run. Its dependents fare as under any revocation.
- **Test:** `TakenBackOrdersTest.aFilterThatMissesADecisionLeavesItsRuns`.
