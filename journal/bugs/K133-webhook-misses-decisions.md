# K133: A webhook missed new decisions about outside effects

- **Found by.** A model's reading of the journal.
- **How it showed.** No event came if as many decisions closed as opened in one period.
- **Cause.** Only the count of open ones was compared.
- **Fix.** Each partition keeps a total of all that it has put to a person, and the webhook's cursor compares that.
- **Test.** `EventFinderTest.anEffectsDecisionIsTold_alsoIfAnotherClosesMeanwhile`.
- **Cost.** One number for each partition, in its store and in each cursor.
