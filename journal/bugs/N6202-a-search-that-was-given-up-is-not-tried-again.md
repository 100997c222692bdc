# N6202: A review that ran out of memory holds every refund, also after a restart with more

Found by an outside check of the [stored reviews](../stored-reviews.md), by a model, on real nodes. It came with them: 0.7.0 sent the refund 3 s after the restart.

**How it shows.** 50,000 bills hang on one decision, which a node of 256 MB cannot search. So every refund waits, with "too much hangs on open decisions". It still does after a restart with 2 GB. The next repair or answer begins another review, and `repair release` ends the wait too.

**Cause.** The outcome is stored now, and `EffectReviews.isOutdated` does not look at who leads the partition that was full.

**Fix.** The coordinator stores the tenure of each leader that has given up, and the review is outdated once one of them has a successor.

**Test.** `EffectReviewsTest.aSearchThatWasGivenUpIsTriedAgainByANewLeader` was an expected failure.
