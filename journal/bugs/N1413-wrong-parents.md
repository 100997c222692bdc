# N1413

Work under a wrong parent row stood unasked.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Old images were ignored, parents past a limit were dropped, and a late commit saw the repaired parent.
- **Fix.** Both images count, parents bound a part's size, and a transaction that began before the undo is asked about. Every keyed row is traced, since a foreign key can come later. That costs one more stored copy of each written row.
- **Test.** `ParentsTest`.
