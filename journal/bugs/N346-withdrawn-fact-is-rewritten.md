# A fact that was withdrawn while it waited came back with the repaired input

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** "999 was received" waited for its handler. Its till was revoked, then the pricing bot, and the till was reinstated. 10 was recorded and charged, with no question.
- **Cause:** A withdrawn call was owed its first run, whatever input it came back with.
- **Fix:** A withdrawn call records the input that was sent, and runs unasked only with that. See [N266](N266-a-waiting-fact-is-rewritten.md).
- **Test:** `ReinstatedFactTest.oneThatComesBackWithAnotherInputIsAskedAbout`.
