# K207: A restore that lost a revocation forgot its undos and its block (also K122)

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** Nothing read the database's blocks or undos back.
- **Fix.** `Aftermath` keeps the database's blocks until each is ordered again, or `history-lost` is closed. That question lists them, and the first 200 undos that are not on record.
- **Test.** `LifecycleTest.aBlockThatARestoreHasLostIsListedWithItsUndos_andEndsWithThatQuestion`. It replaces one that demanded the end of the block at once.
- **Cost and limits.** **Still open:** until the order is given again, sound writes to those rows are asked about (`anUndoThatOnlyTheDatabaseStillKnowsOfMakesNoRowWrong`). Recording such an undo as an action was dropped by reading: it would outlast a later reinstatement.
