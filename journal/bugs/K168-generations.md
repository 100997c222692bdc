# K168: No undo crossed a renamed enum value, a new column of a table with no key, or a time when a table was not recorded

- **Found by** a reading of the manual and the journal, by a model.
- **Cause.** Each ended the table's generation, since Unpick's cells would be stale.
- **Fix.** A layout knows all names that a value has had, and Unpick compares the first. A row with no key keeps its name while its new columns are null.
- **No fix is possible.** That holds for the time without a record. A row that looks unchanged may have been given the same value by somebody else, and [compare-and-set loses such writes](../attaching-postgres.md#how-to-undo).
- **Test.** `MigrationsTest.anUndoCrossesTheRenamingOfAnEnumsValue`, and the three after it.
- **Cost and limits.** **Still refused, and named:** an enum in a key, an array or a composite type, and a label that another value has taken. Those in a table with no key are now part of [a stated limit](../doubts-in-attached-databases.md#tables-with-no-key).
