# Taking back a large repair halted the coordinator

- **Found by:** An outside check of the rulings, by a model.
- **How it showed:** No repair ended any more, across restarts too.
- **Cause:** One step copied every overruled verdict, with its whole input, into one record. It never fitted in the log.
- **Fix:** Nothing is copied: a take-back names pages. A halted cluster finishes that step on the new code. The limit of 200,000 amendments for a stop is gone. See [the log of rulings](../log-of-rulings.md).
- **Test:** `StoppedOrdersTest.theCoordinatorsStepsDoNotGrowWithIt` and `AmendTest.aRepairOfAnySizeIsTakenBack_andLeavesEarlierDecisions`.
