# N4511: Six who ask for a repair's cost undo each other for ever

**Found** by an outside check of the limits, by a model, on real nodes.

**How it showed.** The sums took 5 s. Six operators asked, and asked again when told to. None got any in 60 s, and each was told that a leader had changed.

**Cause.** A partition keeps four searches, and a fifth ended the oldest. Its asker came back, and ended the next.

**Fix.** The fifth is turned away, with the true reason. A search gives way only when it has had no step for 30 s, since its asker may have gone.

**What is left.** There is no queue, so who gets a free place is chance. And a long search that has nothing to do in one partition for 30 s can lose its place there, if four others want it.

**Test.** `MoneyTest.sumsThatHaveBegunAreNotEndedForLaterAskers_unlessTheirOwnHaveGone`.
