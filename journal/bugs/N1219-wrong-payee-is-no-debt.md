# A wrong payee that was left was no debt

**Found** by an outside check of orders and outside effects, by a model. `onLeft` got two equal payloads.

**Cause.** It had one reference.

**Fix.** It runs for each.

**Test.** `PayeesTest.aWrongPayeeThatIsLeftIsTwoDebts`.

**Not checked.** No test was run without the fix, and the first case was not run again on real nodes.
