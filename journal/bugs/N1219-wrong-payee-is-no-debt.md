# A wrong payee that was left was no debt

**Found** by an outside check of orders and outside effects, by a model. `onLeft` got two equal payloads.

**Cause.** It had one reference.

**Fix.** It runs for each.

**Test.** `PayeesTest.aWrongPayeeThatIsLeftIsTwoDebts`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
