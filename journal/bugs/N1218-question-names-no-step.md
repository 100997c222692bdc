# A question named no step

**Found** by an outside check of orders and outside effects, by a model. A true `happened` led to a second payment.

**Cause.** Only an open operation was named.

**Fix.** Each names its step, and what follows.

**Test.** `PayeesTest.aQuestionNamesItsStep_andWhatFollows`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
