# N2683: `attach remove` fails on a table name with no UTF-8 form (open)

- **Found by** an outside check of attached databases, by a model. In a WIN1252 database, a table's name had the byte 0x81. Nothing was removed.
- **Cause.** Probably `RESTORE_TABLES` fetches names without `unpick.legible`, and the cascade's notices name them too.
- **Open.** No fix was tried, for lack of time.
- **Test.** `OwnershipTest.removalTakesATableWhoseNameUnicodeLacks`, which is expected to fail.
