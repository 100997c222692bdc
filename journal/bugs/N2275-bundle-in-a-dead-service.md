# N2275: A task that has read a service often needs it for every write

**Found** by a second outside check of the clients' fixes, by a model. After 1,100 reads of a shop that then died, a write to billing was `unavailable`.

**Cause.** The fix of N2263 bundles those reads in the partition that was read, which the write must then ask.

**Fix.** None was tried. N2263 lost a read, which is worse.

**Test.** `McpCitingTest.aWriteDoesNotNeedAServiceThatItsTaskHasPolled` is expected to fail. Its first version failed with few reads too, since its task also cited a read from before the two partitions had met.
