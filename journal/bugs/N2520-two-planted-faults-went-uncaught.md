# N2520: No test caught two planted faults

Found by a review of [replaced tests](../replaced-tests.md), by a model. The engine was right in both cases.

| Fault | Why it was missed | Now caught by, in `OvertakingTest` |
|---|---|---|
| `bystander-reads-unseen` | In the old story the reader joins in two other ways: it asks for the right value, and a repair that is applied but not yet drafted wakes every reader | `alsoIfThatPartitionReadItUnderThePlan_andHasYetToAskForTheRightOne`: a bill stays at 7 for 2 |
| `overtaker-passes-new-call` | Since b4259cf2 two guards cover this: the overtaker notes a position with no action, and the repair ahead notes the cells of its new call. The patch removed only the first, and no story had the call read its own key | `alsoIfThatCallReadsTheValueInItsOwnKey`: a bill stays at 150 for 6 |

The second patch now removes both guards. With either one alone, all of `OvertakingTest` passes. We found no story that needs the first, and kept it, since it is cheap.

**A wrong guess.** Holding back the reader's repair work was not enough. It also has to read before the approval.
