# A new IBAN in the payload counted as no money

**Found** by an outside check of the permits and approvals, by a model, on real nodes.

**Cause.** Sums cancelled within a reference.

**Fix.** They cancel only if one member differs, and the amount with it. So a payload with several changed members counts in full twice.

**Test.** `PayeesTest.aNewAccountInThePayloadIsMoneyThatMoves`.
