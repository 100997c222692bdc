# An effect that was left wrong counted only as `re-executed`

**Found** by a reading of the manual and the journal, by a model. Counts by status overstated what was repaired.

**Cause.** The statuses have no word for it.

**Fix.** `outside/counts` has `leftWrong`, and `repair show` prints it. It counts what is left from this release on. A summary, in the signed report too, has `kept`, and the console shows both. Since 0.7.0 both have the status `kept`: see [one source for figures](../one-source-for-figures.md).

**Test.** `PayeesTest.aWrongPayeeThatIsLeftIsTwoDebts`, `CorrectOnceTest.whatIsKeptIsCountedApart`.
