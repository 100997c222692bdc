# N4002, N4008, N4509, K431: Refunds never leave while nodes restart

**Found** by outside checks of the repair engine and of the limits, by models, on real nodes, and in the peak season (K431). In each case the repair ended, and its refunds left only once the restarts stopped.

| | What took turns | Cause |
|---|---|---|
| N4002 | Two partitions of one service, each with a changed charge | They net their effects over the outbox's link, which the relay did not carry. The relay also ended with the repair, which is when netting begins |
| N4008 | Two services, each with an open decision | A review was kept in memory. It ended when one had answered, and the other's next leader had forgotten its part |
| N4509, K431 | Leaders, sooner than a long search ended | The same. A search also took a round trip through the coordinator for each hop |

**Fix.** Partitions store a review's queue, marks and outcome, and send leads straight to each other. The coordinator stores their counts of packets. The relay carries the links of netting and reviews, whether or not a repair is open.
See [the design](../stored-reviews.md).

**The same mistake elsewhere.** The coordinator also kept in memory who had its results, and since when a partition was silent. And it stored no report of a partition that no repair had needed, so its next leader took that one to have open decisions. With a change of its leader every few seconds, no correction left.

**Tests.** `RefundsAmidRestartsTest`, `FollowUpsGetTheirTurnTest`, `EffectReviewsTest`, and the simulator's `WorkAfterRepairsGoesOn`.
