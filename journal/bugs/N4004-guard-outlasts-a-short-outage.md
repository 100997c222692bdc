# N4004: After a second's absence, writes to undamaged keys are refused for the rest of the repair

**Found** by an outside check of the repair engine, by a model, on real nodes.

**How it showed.** A service with the slow part of a repair was away for 0.8 s. Afterwards another's handler looked it up for the first time, and was `under-repair` for 27 s, until the repair was sealed.

**Cause.** Its writes were outside the stored reach. Only a sealed round widens that, and a partition asked for one only during an outage.

**Fix.** It asks whenever its guard is on, and `GuardWidening` holds the round without the partitions that are still behind. See [the options](../guards-after-an-outage.md).

**Tests.** `AfterAnOutageTest.aHandlerThatFirstLooksTheBankUpDoesNotWaitForTheRepair`, also under new leaders, and `norWhileTheBankKeepsTheShopBusyWithAmendments`.
