# A request that its handler rejects waits as long as the repair

**Open.** No fix was tried. [A time limit would give wrong answers](../one-fence.md#rejections).

**Found.** A known issue, from the benchmarks: 11 to 21 s in `arena`, against a target of 250 ms.

**Cause.** A request that fails on the stored value, and would succeed on the draft, is held until the repair publishes. In the test a booking
waits 22 s of simulated time for the history of a field that it never reads, while one that the handler accepts goes through.

**Test.** `WhatRepairsLeaveTest.aRequestThatItsHandlerRejectsDoesNotWaitForTheRepair`, which is expected to fail. Our first try, a request that is
wrong on both values and reads the end of the long history, did not wait.
