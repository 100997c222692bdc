# A stop held up an earlier repair's refund

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** The take-back was charged for it.

**Fix.** A repair that is still on its way to the same goal pays.

**Test.** `PermitsTest.aStopHoldsUpNothingThatAnEarlierRepairWasAllowed`.
