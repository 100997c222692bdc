# `repair cost` had wrong sums

**Found** by an outside check of orders and outside effects, by a model. A bounced refund was not still to go.

**Cause.** It compared two replays.

**Fix.** `Balances` starts from what receivers hold. The signed report counts a bounced refund too.

**Test.** `PayeesTest.aRefundThatBouncedIsStillToGo` and `whatIsStillToGoStartsFromWhatTheReceiverHolds`. `RepairVerifierTest.aCompensationThatHasFailedSinceIsCountedToo`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
