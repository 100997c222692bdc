# A small plan sent an earlier refused refund

**Found** by an outside check of orders and outside effects, by a model. EUR 8,989 left under a limit of 2.

**Cause.** A later repair dropped the question, and the plan compared two replays.

**Fix.** The question is asked anew, and a plan shows what the receiver holds.

**Test.** `PayeesTest.aRefusedRefundStaysWithAPersonThroughALaterRepair`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
