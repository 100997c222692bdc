# N2003: The mirror said "caught up" over an unlogged table that a crash had emptied

- **Found by** an outside check of the clients and connectors, by a model.
- **Cause.** A table's identity was its oid, which outlasts its rows.
- **Fix.** The identity has the table's file too, and an unlogged table has a new one at each connection.
- **Test.** `MirrorRestoreTest.aTableThatACrashEmptiedIsFilledAgain`.
- **Cost and limits.** One more copy after the upgrade, and after a `VACUUM FULL`.
