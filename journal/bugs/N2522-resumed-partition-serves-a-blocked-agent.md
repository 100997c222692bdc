# N2522: A resumed partition served a blocked agent

- **Found by** the simulator, once [more checkers watched a recovery](K301-checks-that-stop-after-a-loss.md): seed 1019 of `--losses`, at c6269269. Seed 1439 failed in the same way.
- **How it showed.** A block was reported complete. A partition lost it in a resume, heard from nobody for half a second, and recorded the agent's request.
- **Cause.** A new leader waits only that long to hear who is revoked. That is right for a block that it never confirmed, but this one it had.
- **Fix.** After a loss a partition serves nobody until the coordinator has directed it (`LastLoss.awaitsBlocks`). Its peers' word is not enough, since they may have lost the same.
- **Cost.** A resumed partition is `unavailable` while it cannot reach the coordinator.
- **Test.** `PartitionGoesBackTest.oneThatHasLostARevocationServesNobodyUntilItHearsOfItAgain`. Both cases failed before.
- **Fixed later** by [the gate](../effect-gate.md) (`norAfterASecondLossAndAnElection`): a second loss while the first one's question is open, if the leader changes again before any directive. Nothing stored tells that from a loss that has been redone.
