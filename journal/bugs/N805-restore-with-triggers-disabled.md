# A restore with `--disable-triggers` brought revoked rows back

**Found by** an outside check of the fixes, by a model. The fix for [N544](N544-restore-into-standing-tables.md) had left it as a limit.

**Fix.** Switching the trigger off or on gives its row in the catalog a new version, which the mirror now watches like a table's identity. The trigger also fires for a session in the role of a replica.

**Test.** `MirrorRestoreTest.oldRowsThatAreLoadedIntoAStandingTableGoAgain`.

**Cost.** A table that gets its trigger later, as after an upgrade, is copied once more.
