# K148: One agent's flood of calls delayed everybody's

**Found** by an outside check of size and load, by a model. Another principal's call ran 19 s late.

**Cause.** Calls share one line for each pair of partitions, and its bound of 500,000 packets is meant for outages.

**Fix.** While the receiver takes packets, a request's bound is divided by its number of calls.

**Test.** `BoundedMessagesTest.aFloodOfCallsIsRefusedFirst_butNotInAnOutage`.

Single calls to a slow handler still piled up at the receiver (K221). A call now carries a hash of the principal behind it, through grants and further calls, and those take turns there. `BoundedMessagesTest.aFloodOfSlowCallsTakesTurnsWithOthers_alsoUnderGrants` shows it.

**Limits.** Calls from one partition to one key keep their order, so they wait for a flood to that key. A flood that is there when a node begins to lead looks like a firm's main application. It gets turns, but no throttle.
