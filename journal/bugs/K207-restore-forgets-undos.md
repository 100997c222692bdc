# K207: A restore that loses a revocation forgets its undos and its block (also K122)

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** Nothing reads `unpick.rulings` or the database's blocks back.
- **Open.** No fix was tried. The coordinator would have to take orders from an adapter.
- **Test.** `LifecycleTest.anUndoThatOnlyTheDatabaseStillKnowsOfMakesNoRowWrong`, expected to fail.
