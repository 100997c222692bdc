# A fact that had waited 15 minutes for its handler was rewritten

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** "999 was received" had become `handler-missing`. After a revocation and the deployment, 10 was recorded and charged, with no question.
- **Cause:** The fix of [N266](N266-a-waiting-fact-is-rewritten.md) covered only calls that were still in their lane. This one had a failed run, and ran on the repaired offer when its code came.
- **Fix:** It runs unasked only with the input that was sent. Otherwise a person gives the input.
- **Test:** `ReinstatedFactTest.soIsOneThatHadBeenGivenUpWhenItsHandlerComes`.
