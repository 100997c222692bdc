# N4001: A new service puts a revoked value into a field that has switched

**Found** by an outside check of the repair engine, by a model, on real nodes.

**How it showed.** A service was away for a second, and a shelf elsewhere switched from 9 to 1. Then a new service was deployed. It looked up the first one's price, still the revoked 900, and had that written to the shelf.

**Cause.** Only the partitions of a sealed round got its guard. The shelf's guard distrusted calls only from the services that had been absent, and the new one was neither absent nor present.

**Fix.** The coordinator keeps the rounds that it has cleared, and a new partition gets them in its first directive. See [the options](../guards-after-an-outage.md).

**Test.** `AfterAnOutageTest.aServiceThatIsDeployedNowCannotChangeWhatHasSwitched`, with a live call and with one that only the replay makes.
