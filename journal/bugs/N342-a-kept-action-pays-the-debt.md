# An add that was kept in an unrelated repair paid the debt

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A refund in two parts counted twice, with no question, after a larger credit had been kept for another reason.
- **Cause:** Any add whose action was in doubt counted as shown to a person, and so as paying.
- **Fix:** Only one whose author cited that very counter does. The walk passes over the others.
- **Test:** `FixByHandTest.anAddThatWasKeptForAnotherReasonHidesNone`.
