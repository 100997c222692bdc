# A repair invented a fact

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A parcel was recorded as scanned at a depot that it never reached.
- **Cause:** A fact was asked about only if it had a successful run to keep.
- **Fix:** A call of a fact that only a replay makes, or that was rejected, is asked about too. A `replace` runs it.
- **Test:** `MissingQuestionsTest.aFactThatOnlyAReplayCallsIsNotRecordedUntilSomebodySaysSo`.
