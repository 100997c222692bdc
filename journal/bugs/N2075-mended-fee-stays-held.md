# A mended fee waited for approval of the wrong one

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** A withheld effect kept its claim.

**Fix.** A change retracts a claim for which nothing has left.

**Test.** `PermitsTest.aFeeThatALaterRepairMendsNeedsNoApprovalOfTheWrongOne`.
