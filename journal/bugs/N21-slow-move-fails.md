# A slow move failed on its own retry

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** `replica move` exited 1 whenever a copy took over 30 s.
- **Cause.** The leader refused a second order, even for the same nodes.
- **Fix.** A repeated order ends with the first. If the leader changes meanwhile, the next one gets the order.
- **Test.** `MoveSimulationTest.aNewcomerVotesOnlyOnceItHasTheLog_andARepeatedOrderWaitsForThat`.
