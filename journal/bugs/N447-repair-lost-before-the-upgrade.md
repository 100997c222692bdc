# A repair that a replica missed before the upgrade is not done again

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** Under the earlier release, a replica was down during a revocation. After the upgrade its group was resumed from it. The revoked work was back, and there was no redo.

**Cause.** Two things. A setback was found only through a witness's stamp, and an earlier release's stores have none. And a redo finds repairs through an index that only the new release wrote.

**Fix.** A resume now [counts as a setback by itself](../going-back-in-time.md#the-rule). The upgrade fills the index (`StoredRepairs`).

**Test.** `LostRepairTest.alsoARepairOfAnEarlierRelease`.
