# K234: The mirror said that it was current after its rows were updated or deleted

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** Its trigger saw only inserts and truncation.
- **Fix.** A second one sees deletes, and updates of mirrored columns. One for each statement would copy everything whenever users write to a column of their own.
- **Test.** `MirrorRestoreTest.rowsThatSomebodyChangesAreCopiedAgain_butNotForAColumnOfTheirOwn`.
