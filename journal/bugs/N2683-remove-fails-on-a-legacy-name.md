# N2683: `attach remove` fails on a table name with no UTF-8 form

- **Found by** an outside check of attached databases, by a model. In a WIN1252 database, a table's name had the byte 0x81. Nothing was removed.
- **Cause.** Probably `RESTORE_TABLES` fetches names without `unpick.legible`, and the cascade's notices name them too.
- **Fix.** Both were so. The removal fetches only oids, runs its statements inside the database, and turns notices off.
- **Test.** `OwnershipTest.removalTakesATableWhoseNameUnicodeLacks`.
