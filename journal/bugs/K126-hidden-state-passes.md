# K126: Hidden state can pass the checks, and replay to other values

Found in a reading of the manual and the journal, by a model.

**Why it stays.** Take two handlers that add a fee only when the value that they read is small, and a record in which it was large. One has a constant, and the other a library's variable that has changed since.
Both reproduce the record, and both give the same result each time that they are replayed now. No run tells them apart. Only a language that allows no hidden state would, and that would refuse today's jars.

**Test.** `FinalValuesTest.aHandlerWithHiddenStateReplaysAsItRan` is expected to fail.
