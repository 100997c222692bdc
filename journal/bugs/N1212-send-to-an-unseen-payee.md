# `send` paid a payee that was never shown

**Found** by an outside check of orders and outside effects, by a model. Its old mark was still valid.

**Cause.** The mark had no kind or reference.

**Fix.** It covers the steps, which name both.

**Test.** `PayeesTest.anAnswerDoesNotCoverAPayeeThatWasNeverShown`.

**Not checked.** No test was run without the fix, and the first case was not run again on real nodes.
