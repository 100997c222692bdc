# N2032: Work after the approval lets money be spent that never was

Found on real nodes in an outside check of the fixes of N1101 to N1120, by a model.

**Cause.** Keys switched once the frontier had passed the approval, though seconds of acknowledged work were still to be replayed.

**Fix, in part.** A partition first waits, up to three times, until the frontier has reached its clock (`LiveBacklog`).

**Open.** Work in the last 0.2 s can still do it, and older work after a change of leader or in an outage. To close that, every partition would have to refuse all readers of wrong values from one moment until the last key had switched, which for a large repair is many seconds.

**Tests.** `FinalValuesTest.norIsThatSeenWhileLiveWorkWaitsToBeReplayed`. `evenIfThatWorkCameJustBeforeTheSwitch` is expected to fail.
