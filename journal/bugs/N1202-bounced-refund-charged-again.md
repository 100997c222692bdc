# A reinstatement charged a bounced refund again

**Found** by an outside check of orders and outside effects, by a model. A customer paid 17,000 for 9,000.

**Cause.** An adjustment was made on top of one that had failed.

**Fix.** The step goes to a person, as `asked-before`.

**Test.** `PayeesTest.aRefundThatBouncedIsNotChargedAgain`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
