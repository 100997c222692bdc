# N2275: A task that has read a service often needs it for every write

**Found** by a second outside check of the clients' fixes, by a model. After 1,100 reads of a shop that then died, a write to billing was `unavailable`.

**Cause.** The fix of N2263 bundles those reads in the partition that was read, which the write must then ask.

**Fix.** A partition that has checked one receipt of a source also hears of that source's changed answers from then on. So it takes a bundle without asking wherever it would have taken the reads.

**Test.** `McpCitingTest.aWriteDoesNotNeedAServiceThatItsTaskHasPolled`, which was an expected failure. It now also sees that write asked about after a repair.

**Cost.** A repair sends such a partition a notice for each changed answer.
