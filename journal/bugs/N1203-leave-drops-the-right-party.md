# `leave` dropped the right party's effect

**Found** by an outside check of orders and outside effects, by a model. The right payee got nothing, and no decision was open.

**Cause.** A next step was seen only behind a void or a reversal.

**Fix.** `Questions.holdsUpAnother` also sees another reference, and an outgrown send.

**Test.** `PayeesTest.leavingTheWrongPayeesPaymentAsksAboutTheRightOnes`. Mail has no test.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
