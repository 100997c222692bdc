# After the coordinator was resumed, a new revocation blocked nobody

**Found by** an outside check of the operator's procedures, by a model.

**How it showed.** The repair said `done`, the agent went on writing, and its rows stayed.

**Cause.** The coordinator issued revocation version 1 and epoch 1 again, which the partitions already had. With a lower term, its directives were ignored
altogether.

**Fix.** See [going back in time](../going-back-in-time.md), which also has the options and the cost.

**Test.** `CoordinatorGoesBackTest`. All eight of its cases failed without the fix.
