# N4002, N4008, N4509: Refunds never leave while nodes restart

**Open.** Found by outside checks of the repair engine and of the limits, by models, on real nodes. In each case the repair ends, and its refunds leave once the restarts stop.

| | What takes turns | Cause |
|---|---|---|
| N4002 | Two partitions of one service, each with a changed charge | They net their effects over the outbox's link, which the relay does not carry. The relay also ends with the repair, which is when netting begins |
| N4008 | Two services, each with an open decision | A review is kept in memory. It ends when one has answered, and the other's next leader has forgotten its part |
| N4509 | Leaders, sooner than a long search ends | The same. A search takes a round trip through the coordinator for each hop |

**The design,** not yet built: each partition stores a review's queue and marks, and sends leads straight to their partition. The relay carries every link that has a backlog, whether or not a repair is open.

**Tests.** The three cases of `RefundsAmidRestartsTest` are expected to fail.
