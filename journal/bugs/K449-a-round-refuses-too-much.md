# K449: An outage refuses six times as many writes as in 0.6.0

**Found** by the benchmarks of 0.7.0: 2,900 to 3,900 writes away from the damage, against about 500.

**Cause.** A sealed round refused every write to a key with a draft, until its clearance told what the absent could reach.

**Fix.** The round announces a bound on that reach, and requests outside it pass. See [the account](../refusals-amid-restarts.md#a-sealed-round-refused-too-much-k449), which has the figures and what is left.

**Test.** `SwitchGuardTest.aSealThatOutlastsTheCoordinatorHoldsUpOnlyWhatReliesOnTheBank`, which fails without the fix.
