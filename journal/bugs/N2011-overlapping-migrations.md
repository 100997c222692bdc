# N2011: Two migrations at once left a layout that lacked a column, and undos were refused

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** `ALTER TYPE` locks no table, so it described one whose `ADD COLUMN` had not committed.
- **Fix.** A table whose description has changed is locked, and described again.
- **Test.** `MigrationsTest.anEnumMayGrowWhileAColumnIsBeingAdded`.
- **Cost and limits.** `ALTER TYPE` waits for migrations of the tables that use the type.
