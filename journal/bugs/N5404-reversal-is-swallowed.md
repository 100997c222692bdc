# N5404: A reversal that an erased account refused was shown as compensated

- **Found by** an outside check of the fixes to erasure, by a model.
- **How it showed.** The ledger's handler needs the account, and calls on to a total. The total stayed wrong, and nobody was asked.
- **Cause.** To spare a decision that no retry can end, such a posting had been counted as done. That overlooked the handler's calls.
- **Fix.** That is undone. The decision is back, as in 0.7.0, and the total is still wrong until a person mends it.
- **Test.** `LateAfterErasureTest.aPostingThatHerMissingAccountRefusesIsPutToAPerson`.
