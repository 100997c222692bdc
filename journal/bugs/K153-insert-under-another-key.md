# K153: In an outage, an insert waits for one under another key

Found by the simulator, last as seed 79704966319 at 9c8dd124.

**Cause.** No index term finds the direct inserts and deletes under one key, so `KeyActions` supposed the worst.

**Fix.** It lists the key's rows, deleted ones too, as a replay's scan does, and searches each. That needs no new term, so old history is covered. The seed passes with only this change.

**Test.** `NeedlessWaitsTest.anInsertDoesNotWaitForOneUnderAnotherKey`.
