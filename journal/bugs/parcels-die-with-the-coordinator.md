# Two partitions exchanged nothing while the coordinator kept changing its leader

**Found by** a model, when it built the [stored reviews](../stored-reviews.md).

**How it showed.** Two partitions of a service were never up together, and the coordinator restarted in each of their turns. The repair ended, and its refunds never left.

**Cause.** The [relay](../never-up-together.md) had its parcels only in memory. Each was lost before its receiver came back.

**Fix.** The coordinator stores a parcel that has waited for half a second, and again, if it has changed, each time that it has waited twice as long. A new leader goes on with those.

| Not chosen | |
|---|---|
| Store each parcel as it comes | Up to 16 MiB four times a second, for every restart of any partition |
| Store it once its sender is silent | The coordinator may fail in the same moment, as when the two share a machine |

**Cost.** In an outage of a minute, at most seven writes for each pair of partitions that owe each other packets.

**Test.** `RefundsAmidRestartsTest.evenIfNoCoordinatorLastsFromOneTurnToTheNext`, which was an expected failure.
