# Reopening the first of two amendments replayed a fact

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A sale was rewritten to another price, and its question vanished.
- **Cause:** The second amendment's run was void, so it counted as a new order to run the fact.
- **Fix:** No void run is made anew for a fact that is in question.
- **Test:** `TakenBackOrdersTest.aFactThatIsInQuestionStaysSo`.
