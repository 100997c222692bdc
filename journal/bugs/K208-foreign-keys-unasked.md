# K208: Some foreign keys raised no decision

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** A parent was named by the text of the child's columns.
- **Fix.** Partitions were mended with N1409. Where that text need not be the parent's key, the adapter looks the row up as it reports. Doing so while packing was dropped by reading: an undo waits for the packer, which could wait behind a migration that waits for the undo.
- **Test.** `ParentsTest.theForeignKeyNeedNotSpellTheParentsKey`.
- **Cost and limits.** One query for each such key and transaction, which was not measured.
- **A second fix** covers a unique value that had changed by then, and a parent with no primary key. Each written row is also reported under the values to which foreign keys refer, so Unpick finds it as of the child's entry (`ParentsTest.theParentNeedsNoPrimaryKey`). If the foreign key is newer than the wrong write, [its undo is asked about](../doubts-in-attached-databases.md#undos-that-may-not-be-meant) (`ParentsTest.anUndoIsAskedIfAForeignKeyThatMustBeSoughtIsNewerThanItsTransaction`).
