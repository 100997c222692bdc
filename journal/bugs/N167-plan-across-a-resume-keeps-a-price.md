# A plan that was open while its caller was resumed left the revoked price

**Found by** an outside check of the fixes, by a model.

**How it showed.** The repair said `done`, with five new sales at 5 in one service and at 5000 in the other.

**Cause.** The caller used the plan's packet numbers again, and the callee dropped the new amendments as repeats.

**Fix.** The plan is drafted again: see [going back in time](../going-back-in-time.md#plans).

**Test.** `PartitionGoesBackTest.alsoIfItsCallerHas_andGoesOnWhileTheOthersAreDown`.
