# After a database's restore, `attach remove` listed a charged bill as never sent

- **Found by:** An outside check of the fixes for attached databases, by a model.
- **How it showed:** The bill had been in the inbox of the backup.
- **Cause:** Nothing in the inbox could have been read, unless the database has gone back.
- **Fix:** If it has lost transactions, all of its waiting rows are listed as perhaps sent.
- **Test:** `SendsTest.aRemovalAfterTheDatabasesRestoreDoesNotCallAChargedBillUnsent`.
