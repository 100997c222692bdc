# A bill is charged twice if one trigger moves it and another archives it

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** A trigger moves a bill between two partitions that send. A delete trigger keeps a copy in a partition that does not. The customer pays twice, unasked, as in 0.7.0.
- **Cause:** What is left of N5309. `SendWatch.Departure` tells only a statement's changes from a trigger's, so the copy's insert uses the departure up.
- **Fix:** None yet.
- **Test:** `SendsTest.aBillThatOneTriggerMovesAndAnotherArchivesIsNotSentAgain`, an expected failure.
