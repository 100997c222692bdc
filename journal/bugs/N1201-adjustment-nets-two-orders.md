# An adjustment netted one order's charge against another's

**Found** by an outside check of orders and outside effects, by a model. A refund of EUR 900 and a charge of JPY 500, for two orders of one customer, left as JPY -89,500.

**Cause.** Netting hands an unwanted send to an effect with the same kind and reference, so that the old goes before the new. `Operations.adjusts` then gave both to a function that is written for two runs of one action.

**Fix.** What was sent for another action is reversed in full. That costs one more request.

**Test.** `PayeesTest.oneOrdersChargeIsNeverAdjustedIntoAnothers`.
