# N4510: Live charges wait for over a minute behind a repair's refunds

- **Found by** an outside check of limits, by a model. 48 partitions owed 40,000 steps to a provider that takes a second for each.
- **Cause.** A partition keeps a quarter of its window for live effects, but `Connectors` had one line for the node. A charge that missed its deadline there counted as a failure. So did a refund, which then had only the retries' quarter of the places.
- **Fix.** An attempt says whose it is (`Attempt.Turn`). A repair's steps first pass a gate of 64, so no more of them are at the connector's places or in line for one. They can still fill every place, and a live attempt gets one of the next that are free.
  A missed deadline is `NOT_STARTED`, for postings too. It counts as no failure, and starts no patience.
- **Not chosen.** Keeping places free would slow refunds by as much. A strict priority would let steady live traffic stop them.
- **Measured.** The median live charge took 1 s and the longest 2 s, against 10 s and over 79 s. The repair's steps left at about 178 a second, where 192 places allow 192.
- **Limit.** An attempt's number has 16 bits. After 32,768 attempts of one request, a missed deadline counts as a failure again. That takes nearly four days in line.
- **Tests.** `HttpConnectionsTest.aLiveChargeDoesNotWaitBehindAllOfARepairsVoids`, and `DeliveryTest.hoursInTheNodesOwnQueueAreNoFailureOfTheReceiver`.
