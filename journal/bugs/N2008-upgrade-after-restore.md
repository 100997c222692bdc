# N2008: After a `pg_restore`, the upgrade ended the undos of tables with the users' own types

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** A type's new oid passed for a conversion.
- **Fix.** In a table whose own oid has changed, those of such types are not compared.
- **Test.** `MigrationsTest.aRestoreThatRenumbersTypesConvertsNothing`.
