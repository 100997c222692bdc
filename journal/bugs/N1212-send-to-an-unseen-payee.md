# `send` paid a payee that was never shown

**Found** by an outside check of orders and outside effects, by a model. Its old mark was still valid.

**Cause.** The mark had no kind or reference.

**Fix.** It covers the steps, which name both.

**Test.** `PayeesTest.anAnswerDoesNotCoverAPayeeThatWasNeverShown`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
