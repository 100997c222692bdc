# An unanswered question about a fix by hand vanished

- **Found by:** An outside check of the known issues, by a model.
- **How it showed:** Revoking a supplier brought the counter back to what the clerk had found, which ended the question. It stayed gone when the supplier was reinstated.
- **Cause:** An equal counter was taken to mean that the bad add was back.
- **Fix:** Only a repair that brings work back can end it so. The oracle has the same rule again.
- **Test:** `FixByHandTest.itsQuestionStaysWhileOtherRepairsMoveTheCounter_untilItsCauseIsBack`.
- **Also:** Following the paired add itself would be exact, but a total has no single add, and a revision records only the first difference that brought it in.
