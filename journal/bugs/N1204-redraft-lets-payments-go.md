# A plan let held payments leave

**Found** by an outside check of orders and outside effects, by a model. They left whenever it had no draft.

**Cause.** The hold lived in the draft.

**Fix.** An entry keeps the plans that have changed it.

**Test.** `PermitsTest.aPlanHoldsUnsentPaymentsWhileItHasNoDraft`. Its first version passed on the old code too, and was replaced.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
