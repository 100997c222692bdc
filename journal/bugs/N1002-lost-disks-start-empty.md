# N1002: A group that had lost its disks started empty, and reported no loss

- **Found by.** An outside check of losses, by a model.
- **How it showed.** Saved rows were absent while `status` exited 0. After a whole cluster started empty, a card was charged twice and serial numbers were issued again.
- **Cause.** Three things. `Locator` did not ask a node of the same machine that held no replica, though it knew that the group had run. A whole cluster had [no permit to lack](N1001-drained-nodes-found-a-cluster.md). And `--start-empty` raised no loss, since a resume also founds new groups.
- **Fix.** Such a neighbour is asked. A resume of empty logs counts as a loss exactly if the group may have run (`Census.resumption`), and `Recovery` then raises it. A first attempt changed only the former, and still charged twice.
- **Test.** `NewDisksTest.aGroupThatHasLostItsDiskDoesNotStartEmpty_thoughItStartsFirst` and `aClusterThatHasLostEveryDiskStartsOnlyAsALoss`.
- **Cost.** After an empty start, serial numbers skip the whole time since 1970, as nothing says when the lost history began.
