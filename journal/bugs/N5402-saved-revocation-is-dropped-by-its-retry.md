# N5402: A saved revocation was dropped by its own retry

**Fixed,** before any release had it. Found in an outside check of the [roll call](../roll-call.md#blocks), by a model, on real nodes.

**How it showed.** A deputy revoked an agent during a roll call, and was told that the order was saved. The deputy was then revoked, and his client repeated the order. When the roll call closed, the agent was let in again, and no repair was made.

**Cause.** The repeat had its author checked anew. That refusal was stored as the key's first answer, and the saved order then met it.

**Fix.** A repeat of a saved order is recognised first, and checks nothing.

**Test.** `ResumedCoordinatorTest.aSavedRevocationStands_thoughItsAuthorIsBlockedBeforeHeRepeatsIt`.
