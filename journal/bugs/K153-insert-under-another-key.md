# K153: In an outage, an insert waits for one under another key

Found by the simulator, first as seed 70014504 at c2d50f27.

**Cause.** No index term finds the direct inserts and deletes under one key, so `KeyActions` supposed the worst.

**Fix.** It lists the key's rows, deleted ones too, as a replay's scan does, and searches each. That needs no new term, so old history is covered.

**Test.** `NeedlessWaitsTest.anInsertDoesNotWaitForOneUnderAnotherKey`.
