# N6404: A repair of orders with large effects killed every node

**Found** by an outside check of the limits, by a model. 2,000 charges of 200 KB, in 24 partitions, were repaired with no fault. All three nodes ran out of heap as the repair ended. 0.7.0 does too.

**Cause.** The search for what hangs on open decisions kept every action of 8 KiB or more, up to 16 MiB for each leader and outside any budget. Its weights left out inputs and revisions.

**Fix.** Only actions with many rows are kept, since only those are read again and again. They are weighed whole, and a search keeps an eighth of its leader's memory at most.

**Left.** Each search keeps its last two wide actions whatever their size, or it would decode them once for each row.

**Test.** `WideActionsTest`. The script passes.
