# A repair rewrote facts whose calls were still waiting

- **Found by:** An outside check of the core, by a model.
- **How it showed:** 20 of 20 acknowledged facts of 999 waited for their handler's deployment, and were recorded as 10, with no question.
- **Cause:** A waiting call whose amendment is final runs in its corrected form, so that damage cannot circle for ever. That did not spare facts.
- **Fix:** A fact runs as it was sent, and the amendment then raises its question. It keeps its results, so the repair has nothing further to chase.
- **Test:** `ReinstatedFactTest.oneWhoseInputARepairChangesIsRecordedAsSent_andAskedAbout`.
