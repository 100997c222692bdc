# N6102: The check of earlier repairs filled the heap

**Found** by a run of the peak season on many machines, whose check ran out of heap after an hour.

**Cause.** The oracle replays up to four earlier repairs at once, and each took the whole of its allowance of memory. That run had six.

**Fix.** Replays that run at once divide the allowance, and spill to the same stores.

**Test.** `OracleTest.earlierRepairsThatAreReplayedAtOnceShareTheMemory`
