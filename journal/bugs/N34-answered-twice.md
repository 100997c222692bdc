# A question could be answered twice

- **Found by:** An outside check of the rulings, by a model.
- **How it showed:** An agent's `keep` overruled the operator's `undo`, which was still being published.
- **Cause:** Only the partitions were asked whether a question was open, and they know only what is published.
- **Fix:** An order says which repair raised each question, and the coordinator refuses it if another order has come since (`Answers`).
- **Test:** `RepeatedOrdersTest.aQuestionWhoseAnswerIsOnItsWayTakesNoOther`.
