# N4510: Live charges wait for over a minute behind a repair's refunds

- **Found by** an outside check of limits, by a model. 48 partitions owed 40,000 steps to a provider that takes a second for each.
- **Cause.** A partition keeps a quarter of its window for live effects, but `Connectors` has one line for the node. A charge that misses its deadline there counts as a failure.
- **Open.** Not tried yet. Keeping places free would slow refunds by as much, so live attempts should go first in the line instead.
- **Test.** `HttpConnectionsTest.aLiveChargeDoesNotWaitBehindAllOfARepairsVoids` is expected to fail.
