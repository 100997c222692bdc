# N1117: An outage publishes a false decision

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A waiting upsert held only the cells that it had recorded.

**Fix.** It now holds the row that it may create.

**Test.** `HeldValuesTest.anUpsertThatWaitsHoldsTheRowThatItMayCreate`.
