# A new payee counted as no money

**Found** by an outside check of orders and outside effects, by a model. One operator redirected EUR 1,000,000.

**Cause.** Amounts were subtracted whatever their references.

**Fix.** They cancel only within one kind and reference.

**Test.** `PayeesTest.aNewPayeeIsMoneyThatMoves`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
