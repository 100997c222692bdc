# `repair cost` had wrong sums

**Found** by an outside check of orders and outside effects, by a model. A bounced refund was not still to go.

**Cause.** It compared two replays.

**Fix.** `Balances` starts from what receivers hold. The signed report still omits a bounced refund.

**Test.** `PayeesTest.aRefundThatBouncedIsStillToGo` and `whatIsStillToGoStartsFromWhatTheReceiverHolds`.

**Not checked.** No test was run without the fix, and the first case was not run again on real nodes.
