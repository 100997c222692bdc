# A reinstatement asked about an agent's own add as a fix by hand

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** The question advised `undo`, which would have made the right stock wrong.
- **Cause:** The note on a cancelled add did not say which add it had matched, so any difference in the counter kept it alive.
- **Fix:** It records that action, as [questions do](K9-hand-fix-question-vanishes.md). Once that is back, the note ends, unless the counter is still short by the whole amount.
- **Test:** `FixByHandTest.nothingIsAskedOnceTheAddThatItMatchedIsBackToo`.
