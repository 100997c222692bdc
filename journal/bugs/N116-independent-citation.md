# A repair charged the revoked agent's price, unasked

- **Found by:** An outside check of the core, by a model.
- **How it showed:** The first run only wrote a field that is independent of the price. The replay sold at the cited price.
- **Cause:** Independent cells are dropped from the stored citation, by what the first run did.
- **Fix:** A replay that does more than is independent of such a cell is asked about (`Independence`). That covers stored history too.
- **Test:** `MissingQuestionsTest.aReplayThatDoesMoreThanWasIndependentOfItsCitationIsAskedAbout`.
- **Also:** The dropped value is not on record, so it is asked about even if that value was right. Storing it would list every independent write whenever the cell is repaired.
