# N2109: An undo was refused if a row had passed through a deferrable key that was taken

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** `Arrivals` let an arrival go at that row's next change, while the other row still had the key.
- **Fix.** It holds arrivals by tuple until the transaction ends, and applies their later changes to them.
- **Test.** `ValuesTest.keysMayShiftInOneStatement`.
