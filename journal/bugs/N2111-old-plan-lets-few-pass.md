# N2111: In an outage, only 17 small repairs pass a revocation whose plan had stayed open through many others

**Found** by an outside check of the fixes to repairs, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `RepairStore.roomToOvertake` takes its attempt for forgotten.

**Fix.** Such a plan is drafted again when it is applied, with the usual room.

**Test.** `PlansBesideRepairsTest.aPlanThatStayedOpenThroughManyRepairsLetsManyPassOnceItIsApplied`.
