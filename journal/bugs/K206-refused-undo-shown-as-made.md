# K206: A refused undo is shown as made (also K124)

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** A repair publishes its cells before the database is asked.
- **Open.** No fix was tried. The action would have to stand until the database confirms, which takes a second repair for each outcome.
- **Test.** `OpenBugsTest.aRefusedUndoIsNotShownAsMade`, expected to fail.
