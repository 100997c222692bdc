# N1115: An unchanged save halts a partition in an outage

Found on real nodes in an outside check of repairs, by a model.

**Cause.** An edit's citations were learned only for the cells that it wrote.

**Fix.** They are now learned in any case. An attempt that 0.5.0 began publishes nothing more in an outage, so a halted partition serves again.

**Test.** `HeldValuesTest.aSaveThatChangedNothingWaitsForTheServiceThatItCited`.
