# A resume of the coordinator sent a withheld repair's effects

**Found by** an outside check of the fixes, by a model.

**How it showed.** Twenty voids went out under a limit of 0, and the repair was shown as a plan.

**Cause.** The survivor had the plan, but not its approval. What the partitions withheld was [taken over](../going-back-in-time.md) only for repairs whose
whole record was lost.

**Fix.** It is taken over for every repair. One that is open counts as approved, and as over its limit until a person approves it again, since a second draft
cannot count what the first had changed.

**Test.** `CoordinatorGoesBackTest.aRepairWhoseApprovalWasLostGoesOnWithholdingItsEffects`.
