# A refund that bounced while a reinstatement waited was charged again

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** Only publishing looked for a failed adjustment.

**Fix.** Reporting the failure looks for an unsent step too.

**Test.** `PayeesTest.aRefundThatBouncesWhileAReinstatementWaitsIsNotChargedAgain`.
