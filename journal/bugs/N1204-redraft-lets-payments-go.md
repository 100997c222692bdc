# A plan let held payments leave

**Found** by an outside check of orders and outside effects, by a model. They left whenever it had no draft.

**Cause.** The hold lived in the draft.

**Fix.** An entry keeps the plans that have changed it.

**Test.** `PermitsTest.aPlanHoldsUnsentPaymentsWhileItHasNoDraft`.

**Not checked.** No test was run without the fix, and the first case was not run again on real nodes.
