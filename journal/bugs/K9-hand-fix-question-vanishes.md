# An unanswered question about a fix by hand vanished

- **Found by:** An outside check of the known issues, by a model.
- **How it showed:** Revoking a supplier brought the counter back to what the clerk had found, which ended the question. It stayed gone when the supplier was reinstated. If both were revoked at once, it was never asked.
- **Cause:** An equal counter was taken to mean that the bad add was back, or that the clerk had not seen it.
- **Fix:** A question records the action that it is about (`Debt`), and ends only when a repair brings that back. It is asked on an equal counter too, if the add ran before the repair was applied and nobody set the counter in between.
- **Test:** `FixByHandTest.itsQuestionStaysWhileOtherRepairsMoveTheCounter_untilItsCauseIsBack` and `itIsAskedAboutThoughTwoRevocationsLeaveItsCounterAsItWasFound`.
- **What failed:** The oracle first took "before the repair" from the order's time, which a coordinator's fast clock made wrong. It now demands the question on an equal counter only for work that is an hour older.
