# K415: After a loss, a live effect is sent beside what a lost repair sent in its place

**Fixed where any store still shows the repair.** Found by reading [its design](../ask-what-the-receiver-holds.md#what-it-costs), by a model.

**How it shows.** A payment waits for its receiver. An amendment replaces it before it has left, and the new one is paid. The partition and the coordinator both go back to before the amendment. The first payment then leaves unasked, and both stand until the amendment is given again.

**Cause.** An unfinished live effect is repeated under its own key, since a receiver that deduplicates makes that safe. Nothing that is left says that a repair had touched it.

**Fix.** A resumed coordinator now gets its repairs back from partitions. A restore finds the later repairs in the backup, and if one has made a move, every effect that was open at the restored time awaits a decision, as after a lost answer. `history-lost` lists the moves. `norAfterARestoreToBeforeThatRepair` failed before.
It costs one group of decisions for each kind with open effects, after a restore that loses a repair's step. The copies of moves are only text, so they cannot pick out single effects.

**What is left** is a repair that no store and no backup has, as in [K128](K128-lost-repairs-payment.md).

**Argued, and not built.** Asking about every effect that was unfinished at a loss closes it, at one decision for each after every restore.

**Test.** `OpenLossBugsTest.aLiveEffectIsNotSentBesideWhatALostRepairSentInItsPlace`, which is expected to fail.
