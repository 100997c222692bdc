# A write to a table without fields lost its citations

- **Found by:** An outside check of the core, by a model.
- **How it showed:** An approval that rested on a wrong price stood, unasked.
- **Cause:** All of no fields are independent of anything.
- **Fix:** A write that touches no field is independent of nothing.
- **Test:** `MissingQuestionsTest.aRowWithoutFieldsKeepsItsCitations`.
