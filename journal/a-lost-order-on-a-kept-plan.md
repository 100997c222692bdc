# A lost order on a plan that is kept

**Problem.** The coordinator went back to after a plan was made, but before a decision joined it. The partitions had drafted that decision, and the plan kept its epoch.
So applying the plan published a verdict that no record lists. A new order in the lost one's place was never carried out, since a partition counts the rulings that it has.

**How we knew.** Seed 190548545223 failed `StateEqualsSerialReplay` with an `undo` in repair 3, whose record had only a revocation. The check was right. All three cases of `LostPlanOrdersTest` failed.

**Fix.** If a partition that is ahead shows a draft which has published nothing in either history, the repair is drafted again (`LostOrders.isOnlyDrafted`). That costs one draft for each open plan after such a loss.

**Rejected.** Comparing the counts of rulings misses a new order that takes the lost one's place before any partition is heard.

**Not tested.** The plan is applied before any partition is heard, and the first to report has no draft of it. The epoch then goes on, as it may have published, and a redo follows. By reading, a lost order could still be published then.
