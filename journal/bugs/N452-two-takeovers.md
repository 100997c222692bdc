# A redo leaves wrong values when the coordinator and partitions went back by different amounts

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** In one start of three, 54 rows differed from a serial replay for good, and every repair said `done`. The finder's guess was a collision of epochs.

**Cause.** A seeded test with the coordinator among the losers failed 6 of 200 seeds, for two other reasons.

- Gossip can give a partition the revocations of repairs that it has not seen. If the coordinator took those over from such a partition first, it began no redo and forgot whose they were. The next takeover began one, with no principal to look for.
- A repair that was publishing at the coordinator's last point was published again, and put its revocation in force again, though a lost reinstatement had ended it.

**Fix.** Any takeover that changes what is in force begins a redo. A repair that the partitions know to have ended leaves the revocations alone (`LostOrders.noteEnd`).

**Test.** `SetbackTest.alsoIfTheCoordinatorGoesBackToo`. It passed 500 seeds.
