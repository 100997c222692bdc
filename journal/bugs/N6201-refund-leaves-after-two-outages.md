# N6201: After two outages in one review, a refund leaves though its decision is open

**Found** by an outside check of the [stored reviews](../stored-reviews.md), by a model, on real nodes. It came with them, and was in no release.

**How it showed.** A refund hung on a decision in another service, through 30,000 bills. Its partition was away for over 30 s, returned, and took the other's leads. Then the other was away as long. The refund left, and an answer would have moved the money again.

**Cause.** In a long outage the coordinator does without the packets that go to or come from an absent partition, and holds back all that the absent can reach. A sender that had its acknowledgements was not counted among the absent. It usually was anyway, for not answering the survey, but this one had answered in the first outage. So nobody was within reach, and the receiver went by half a search.

**Fix.** Every partition that has not counted all that was sent to it is unfinished, whether or not it is up. It and all that it can reach get a partial outcome (`LeadCounts.unfinished`). Any further step of the search starts in one of those.

**Test.** `EffectReviewsTest.aPartitionThatStillFollowsTheLeadsOfAnAbsentOneGetsNoWholeOutcome`.
