# K148: One agent's flood of calls delayed everybody's

**Found** by an outside check of size and load, by a model. Another principal's call ran 19 s late.

**Cause.** Calls share one line for each pair of partitions, and its bound of 500,000 packets is meant for outages.

**Fix.** While the receiver takes packets, a request's bound is divided by its number of calls.

**Test.** `BoundedMessagesTest.aFloodOfCallsIsRefusedFirst_butNotInAnOutage`.

**Not done.** A receiver's time is still charged to nobody, so single calls to a slow handler can pile up.
