# New calls behind a long queue stalled their partition

**Found.** An outside check of the engine, by a model. After an outage of the callee, a repair that added one call to each order blocked
unrelated writes until clients gave up.

**Cause.** To find the call that a new one follows, the partition's thread read the whole lane from the parent's clock on, for each new
call.

**Fix.** A lane runs in the order of sending, so `Amendments.predecessor` searches it by halves. With no queue it still takes one look.

**Test.** `RepairsEndTest.newCallsFindTheirPlacesInALongQueueWithoutReadingIt`.
