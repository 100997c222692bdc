# K141: Many of the largest actions at once stop default nodes

**Found** by a model that read the journal, and shown again by `LimitsTest` with `-DlargeActions=48`. That sends 48 requests of 21 MB to 16 partitions. On four cores of an overloaded machine, two nodes of three stopped with a full heap.

**Cause.** Not traced. First attempts and followers' appends are bounded only for each partition. See [bounds in bytes](../byte-bounds.md).

**Fix.** None was tried since those in that entry.

**Test.** That command. Whether a node stops depends on the machine, so by default it sends one such action.
