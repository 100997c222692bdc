# K208: Some foreign keys raised no decision

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** A parent was named by the text of the child's columns.
- **Fix.** Partitions were mended with N1409. Where that text need not be the parent's key, the adapter looks the row up as it reports. Doing so while packing was dropped by reading: an undo waits for the packer, which could wait behind a migration that waits for the undo.
- **Test.** `ParentsTest.theForeignKeyNeedNotSpellTheParentsKey`.
- **Cost and limits.** One query for each such key and transaction, which was not measured. **Still open:** a unique value that has changed by then, and a parent with no primary key (`OpenBugsTest`).
