# After an undo, an erasure deleted another's rows, or left a copy of hers

- **Found by:** An outside check's random histories, by a model.
- **How it showed:** An agent moved Bob from key 8, Ann took it, and the undo put his orders back under it. Her erasure cascaded to them. Or an undo left her row under two keys, and erasing one said `erased` with the other still there.
- **Cause:** The erasure went by the tables as they were, though a decision about those rows was open.
- **Fix:** It [finds such rows first](../erasing-in-a-database.md#rows-that-an-undo-has-left-in-doubt), and deletes nothing if it would have to guess. It names the table, and what to do.
- **Tests:** `ErasureReachTest.anothersChildThatAnUndoHasPutUnderHerKeyIsNotDeleted` and `aRowThatAnUndoHasLeftUnderTwoKeysIsErasedOnlyUnderBoth`. The second replaces an expected failure that demanded the deletion of the unnamed copy, which may be another customer.
