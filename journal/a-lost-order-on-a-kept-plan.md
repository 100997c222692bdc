# A lost order on a plan that is kept

**Problem.** The coordinator went back to after a plan was made, but before a decision joined it. The partitions had drafted that decision, and the plan kept its epoch.
So applying the plan published a verdict that no record lists. A new order in the lost one's place was never carried out, since a partition counts the rulings that it has.

**How we knew.** Seed 190548545223 failed `StateEqualsSerialReplay` with an `undo` in repair 3, whose record had only a revocation. The check was right. All three cases of `LostPlanOrdersTest` failed.

**Fix.** If a partition that is ahead shows a draft which has published nothing in either history, the repair is drafted again. That costs one draft for each open plan after such a loss.

**Rejected.** Comparing the counts of rulings misses a new order that takes the lost one's place before any partition is heard.

## A draft in a partition that is away

That fix left an epoch going on once it had published here. We suspected the case in which the first partition to report has no draft. That was a wrong guess: the redo already takes a new epoch.
The real case needs an outage. The partition with the lost draft is away, the others had missed the lost time, and the repair publishes without it. When it came back, its draft was taken for the repair's.
`LostDraftsTest` shows that for a lost decision, and for something worse: a lost *plan* whose epoch a new revocation had taken. An honest write was undone, on an order that nobody had applied.

| Option | |
|---|---|
| Compare a hash of the rulings in each report | Argued. A new field, and the drafts of a namesake's other partitions would still have exchanged messages |
| Let an epoch go on only if it had its turn before the histories parted | Argued. It needs another counter for each leader, and fails if a whole leader is lost |
| **No epoch goes on that a partition which is ahead has begun** | Chosen. It is drafted again, or redone if either history may have published from it. `goesOn` and `isOnlyDrafted` are deleted |

It costs a redo, and another approval of a limited repair, if the coordinator alone goes back in the middle of one. A partition's loss cost that already.
