# K206: A refused undo was shown as made (also K124)

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** A repair publishes its cells before the database is asked.
- **Fix.** While the database lacks what the last repair made of a transaction, `history`, `action` and the repair's lists give it the status of its undo, and `history` shows its writes as standing.
- **Test.** `StatusTest.aRefusedUndoIsNotShownAsMade`.
- **Cost and limits.** A repair's counts of actions stay those of its plan, beside those of the undos. Later writes to the row are still asked about, since it is still wrong.
