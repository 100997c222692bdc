# An old receipt of a busy, repaired counter stalled its partition

**Found.** An outside check of the engine, by a model. After 600,000 adds and a repair, a write that cited the receipt never succeeded, and
other writes took 3 s.

**Cause.** The check walked all the adds in one step of the partition's thread. The request had given up by then, nothing was kept, and each
resend began again.

**Fix.** `LongWalks` walks a slice at a time and keeps the result until a repair changes the row's counters. The reader asks again anyway,
and gets it then.

**Test.** `RepairsEndTest.anOldReceiptOfABusyCounterThatWasRepairedIsCheckedInSlices`.

**Cost, and what is left.** Such a write can still get a retryable `unavailable` until the walk has ended.
