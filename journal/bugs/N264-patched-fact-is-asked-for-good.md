# A patched fact was asked about whenever it came back

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A reinstatement raised `fact-changed` for each fact in a patch's range, with input and reads as recorded.
- **Cause:** Under a patch the last run is not reused, since it may be of other code. Only a take-back then let the fact run on the same values.
- **Fix:** Any repair does.
- **Test:** `TakenBackOrdersTest.aPatchedFactThatComesBackAsItWasIsNotAskedAbout`.
- **Without the fix:** With the run limited to take-backs again, the test finds the question.
