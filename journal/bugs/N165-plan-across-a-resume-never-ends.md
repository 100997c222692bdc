# A plan that was open while its callee was resumed never ended

**Found by** an outside check of the fixes, by a model.

**How it showed.** Once applied it waited for the callee for good, and held every other repair.

**Cause.** The callee had lost repair messages that it had acknowledged, and their sender had deleted them.

**Fix.** The plan is drafted again: see [going back in time](../going-back-in-time.md#plans).

**Test.** `PartitionGoesBackTest.aPlanIsDraftedAgainIfItsCalleeHasLostItsDraft`.
