# K433: A starved node beside a lost zone

- **Found by** [a peak season](../failures-by-node.md#a-slow-node-beside-a-lost-zone) that left 69,316 writes unserved. The rule has since been [replaced](../leaders-settle.md), and only a model had run it in this case.
- **Run.** Three real nodes with 32 groups and about 100 writes a second, once, on crowded cores. `status` named the paused node in both.

| The second node | Its leaders had left after | Longest write |
|---|---|---|
| Runs half the time, and all three are up | 3.8 s | 0.1 s |
| Runs a tenth of the time, and the third is killed | 15.3 s, a third at a time | 0.4 s |

- **What it leaves.** Beside one last fellow it still takes 15 s, since the node may only have taken over too many. That was not run near the nodes' limits, and steal cannot be made here.
- **Tests.** `LeadersSettleTest.soDoesAPausedMachine_aThirdAtATime` and `survivorsThatCannotCarryTheLoadDoNotPassItToAndFro`.
