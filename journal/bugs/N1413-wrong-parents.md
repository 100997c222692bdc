# N1413

Work under a wrong parent row stood unasked.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Old images were ignored, parents past a limit were dropped, and a late commit saw the repaired parent.
- **Fix.** Both images count, parents bound a part's size, and a transaction that began before the undo is asked about. A row that was last written before its table's first foreign key is still missed.
- **Test.** `ParentsTest`.
