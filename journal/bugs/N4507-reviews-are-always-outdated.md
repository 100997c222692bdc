# N4507, N4508: No refund or correction leaves while repairs keep coming

**Found** by an outside check of the limits, by a model, on real nodes with no fault.

**How it showed.** A search of what open decisions could change took 14 s, and one was answered every few seconds. No answered refund left until the answers stopped (N4507).
Beside 60,000 refunds that a provider put off, no correction left while an idle agent was revoked twice a second (N4508).

**Cause.** `Holds` freed a waiting effect only on a review of the latest epoch. `EffectReviews` dropped a search of steps whenever a later epoch was released. The outbox's `Sweep` had the same mistake: each piece of news sent it back to the start of its queue.

**Fix.** Each runs to its end before the next begins, and counts for its own epoch. See [the design](../correcting-once.md#a-review-is-for-one-epoch).

**Tests.** `LateRoundsTest.aReviewFreesWhatItCovers_thoughLaterRepairsHaveEnded` and `EffectReviewsTest.aSearchEndsThoughRepairsKeepComing_andTheNextIsForTheLatest`.
