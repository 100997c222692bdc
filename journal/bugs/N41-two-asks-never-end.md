# Two reads of one counter by one action made a repair endless

**Found.** An outside check of the engine, by a model. A request cited a counter and looked it up again 6,000 adds later. Its repair never
ended, and no other could publish.

**Cause.** A visit answered all its asks or none. They share one walk over the counter's adds, so after each pause the first ask walked back
what the second had gained.

**Fix.** `KeyReplay` answers one ask at a time, and takes it off the visit. A judgement reads each cell at one position, so it has no such
pair.

**Test.** `KeyReplayTest`. A first test of the whole story in the test kit passed without the fix at every speed that was tried, and was dropped.
