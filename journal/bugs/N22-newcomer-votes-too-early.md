# A move removed the old replica too early

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** The newcomer had 2 of 66 large entries when it replaced a full replica.
- **Cause.** It counted as caught up within 100 entries of the end.
- **Fix.** It catches up in rounds, and votes once it has saved all that the log held at most 2 s ago.
- **Test.** `MoveSimulationTest.aNewcomerVotesOnlyOnceItHasTheLog_andARepeatedOrderWaitsForThat`.
- **Costs and what failed.** A newcomer whose link is slower than the writes never gets its vote.
