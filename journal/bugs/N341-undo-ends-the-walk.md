# After an `undo`, the fixes of later debts were never asked about

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A bot adds 30, a clerk takes 32, the bot adds 40, and the clerk takes 45. Undoing the one question left 55 for 100, and nothing was asked. A second revocation after a reinstatement could also ask nothing.
- **Cause:** [The counter's question](K8-hand-fix-counts-twice.md) stood for all later adds, but was passed on only for what was left at its own position. And a suspect that found its counter right was not asked about, though it had used up the question.
- **Fix:** If nothing is left, the walk seeks the next change that history has taken back. A suspect that stands for later adds is always asked about, unless it follows a stocktake or the repair.
- **Test:** `FixByHandTest.undoingOneThatWasWholeLeadsToTheFixOfALaterAdd` and `aSecondRevocationAsksAsTheFirstDid`.
- **Cost:** Such an `undo` reads the counter's later writes, up to that change.
