# N1419

After `pg_restore`, a dropped table shadowed a live one.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The live one had got its oid.
- **Fix.** Layouts note that their table was dropped.
- **Test.** `LifecycleTest.aDroppedTableDoesNotShadowOneThatARestoreGaveItsOid`.
