# N2010: After a table grew, every write to a column of its row type was `wrong-row`

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** Only `ALTER TYPE` looked at composite columns.
- **Fix.** `ALTER TABLE` does too.
- **Test.** `MigrationsTest.aColumnMayHaveTheRowTypeOfATableThatGrows`.
