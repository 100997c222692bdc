# N6304: A new leader refused all writes until the coordinator was back

**Found by** an outside check of clients' records, by a model, on real nodes.

**How it showed.** A repair was switching keys around an absent service. The coordinator went down, and the partition restarted. Every handler's write, to any key, was then `under-repair` until the coordinator returned.

**Cause.** The partition stored that an outage's seal held, and not what its round had cleared. With no directive, the new leader took the strictest state, which is meant to last a few round trips.

**Fix.** The round is stored with the seal, and a new leader refuses what the last one did. It goes on switching only at the coordinator's word, so wrong cells stay sealed until then.

**Cost.** Two writes of the round's reach for each sealed round.

**Test.** `OutageSealTest.aNewLeaderRefusesNoMoreThanTheLastDid_thoughTheCoordinatorIsDown`, which was seen to fail.
