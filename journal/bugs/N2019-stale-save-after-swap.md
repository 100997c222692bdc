# N2019: A stale save went unasked after an undo that swapped unique values

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** That undo deletes and inserts its rows, and only its updates left a trace of wrong values.
- **Fix.** The fix of N1414 covered values that the agent had set. The others are now taken from the row that was deleted.
- **Test.** `ValuesTest.aStaleSaveIsAskedAboutAfterAnUndoThatSwappedUniqueValues`.
