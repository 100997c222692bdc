# N1607: A wide action was decoded once for each of its rows

**Found** by an outside check of size and load, by a model. A repair of two actions with 30,000 counters took minutes, and an unrelated refund waited as long.

**Cause.** `FixSearch` and `DependentSearch` go row by row, and read the later action each time.

**Fix.** `WideActions`, which was a part of `KeyView`, keeps the last large ones for them too.

**Test.** `BoundedMessagesTest.theWorkOfRepairingWideActionsGrowsWithTheirRows_notTheirSquare`, for the counters. The search for dependents has only its script.
