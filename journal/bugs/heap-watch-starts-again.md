# A node that only collects garbage did not stop after 10 s

**Found by** the project's own `FullHeapTest`, which failed in 3 of 5 runs of c61fad5d on 32 cores.

**How it showed.** The node collected for over 60 s, where the runbook promises a stop after 10. On a busier machine four runs passed, in 26 to 28 s.

**Cause.** `HeapWatch` wanted 20 looks in a row in which the JVM's count of crowded collections had risen. A thread of the JVM keeps that count, and
with 97% of the time in pauses it can miss a whole look. A trace showed the count at 60 twice, and at 185 twice, and the watch started again each time.

**Wrong guess.** That a look fell under 80% of collecting. None did: the lowest was 92%.

**Fix.** The watch also reads how full the last collection left the old generation, which needs no other thread. `Thrashing` judges the stretch as a
whole, and by time, so that long collections do not make it longer. One look counts for 2 s at most, for a process that was suspended.

**Tests.** `FullHeapTest.aNodeThatDoesLittleButCollectStops`, unchanged, passed 20 times in a row, in 14.2 to 15.5 s with the node's start. `ThrashingTest`
holds the rule, and that healthy nodes are left alone.

**Cost.** None measured.
