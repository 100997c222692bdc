# N1118: An outage during an overtaking holds every repair

Found on real nodes in an outside check of repairs, by a model.

**Cause.** Epochs end in order, and an overtaker's could not end without every partition that it had changed. The large repair stayed paused, and no other could overtake.

**Fix.** The vote is now the first half of a commit. A voter has stored its whole draft and lets nothing join it, so after two seconds the epoch ends without it. The coordinator keeps that debt (`Repair.unfinishedIn`), and the partition publishes before it obeys anything else. Its peers have closed the epoch, so they take no answer that it marks as wrong in that epoch.

**Not built.** Keeping two overtakers open needs each to judge under the other's revocations.

**Cost.** The repair's count of published actions lacks those that the late partition publishes.

**Tests.** `OvertakingVoteTest.aPartitionThatGoesDownAfterItsVoteHoldsUpNoOtherRepair`, and `norCanItsWrongValuesBeCitedMeanwhile`.
