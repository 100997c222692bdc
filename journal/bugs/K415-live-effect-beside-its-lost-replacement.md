# K415: After a loss, a live effect is sent beside what a lost repair sent in its place

**Open.** Found by reading [its design](../ask-what-the-receiver-holds.md#what-it-costs), by a model.

**How it shows.** A payment waits for its receiver. An amendment replaces it before it has left, and the new one is paid. The partition and the coordinator both go back to before the amendment. The first payment then leaves unasked, and both stand until the amendment is given again.

**Cause.** An unfinished live effect is repeated under its own key, since a receiver that deduplicates makes that safe. Nothing that is left says that a repair had touched it.

**Argued, and not built.** Asking about every effect that was unfinished at a loss closes it, at one decision for each after every restore. A restore could do with fewer, by holding just those that the backup's copies of moves name. A resume of both groups has no such copies.

**Test.** `OpenLossBugsTest.aLiveEffectIsNotSentBesideWhatALostRepairSentInItsPlace`, which is expected to fail.
