# N1603: Large forwarded edits killed a partition's nodes

**Found** by a review of the design, by a model.

**Cause.** A waiting command counted as 512 bytes unless it invoked a handler.

**Fix.** `Weights` counts edits, receipts, noted reads and an adapter's reports too.

**Test.** `RequestTest.anEditWeighsWhatItCarries`.

**Cost.** An edit's fields are encoded once more.

## Again, in 0.7.0

**Found** by an outside check, by a model: the same script failed once on crowded cores. Four more runs here did not, and no leader held over 184 MB. So that run's cause is not proved.

**Cause.** A command left the node's waiting room when its machine took it. There it could wait for seconds, for a look-up or for a new leader's start, bounded only by a count of 50,000. All that had waited then ran into one batch.
The same writes with a look-up of a partition that pauses for 3 s killed a default node in the first try. Killing the leader while the coordinator was paused did not.

**Fix.** `LargeCommands` counts large commands in the node's room until they are answered. A principal that has none there has a reserve, and small commands pass. One batch takes about 8 MiB of inputs, and the rest are `overloaded`.

**Tests.** `FairQueueTest.largeCommandsKeepTheirRoomUntilTheyAreAnswered_andOtherPrincipalsPass`, and `WaitingInputsTest`.

**A wrong guess.** That a request of which one line was admitted kept all of its lines in the heap. Requests are admitted whole.
