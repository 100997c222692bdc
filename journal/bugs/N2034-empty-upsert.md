# N2034: An upsert of no field publishes a false decision in an outage

Found on real nodes in an outside check of the fixes of N1101 to N1120, by a model.

**Cause.** N1117's fix found the row among the recorded writes, and there were none.

**Fix.** It is found among the reads.

**Test.** `HeldValuesTest.anUpsertThatWaitsHoldsTheRowThatItMayCreate`.
