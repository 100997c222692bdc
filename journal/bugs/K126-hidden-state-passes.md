# K126: Hidden state can pass the checks, and replay to other values

Found in a reading of the manual and the journal, by a model. **A limit, in the manual.**

**Why it stays.** Take two handlers that add a fee only when the value that they read is small, and a record in which it was large. One has a constant, and the other a library's variable that has changed since.
Both reproduce the record, and both give the same result each time that they are replayed now. No run tells them apart.
Any check sees only the record, the jar and what the jar does when it is run now. Let the constant be today's value of the variable. The record and every run are then the same for both, and only for the first is the replay right.
So a check that goes by runs either passes the second or refuses the first, which is an ordinary pure handler.

Reading the jar does not help in general. Whether a Java method's result depends on a mutable variable is undecidable, and a rule that is safe must refuse every cache, logger and lazily built table.
Recording the variable needs all such reads to go through the context, which is the rule that this handler breaks. Only a language that allows no hidden state would, and that would refuse today's jars.

**Test.** `FinalValuesTest.aHandlerWithHiddenStateReplaysAsItRan` is expected to fail.
