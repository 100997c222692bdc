# A restore under a running mirror brought removed rows back

- **Found by.** An outside check of the mirror, by a model.
- **How it showed.** During `pg_restore --clean` the mirror connected again and wrote into half-made tables. The restore's keys then failed,
  and a revoked row stayed.
- **Cause.** The mirror took any table of the right name for its own, in the state that its cursor spoke of.
- **Fix.** It writes nothing while one of its tables lacks its primary key, which a restore adds last. The layout has each table's object
  id, so a table that was made anew is copied again.
- **Test.** `MirrorRestoreTest.itWritesNothingDuringARestore_andTrustsNoRestoredTable`.
- **Costs and what failed.** Every row is copied again after a restore of a dump, and once after the upgrade.

## A mirror that starts before the restore

It made its own tables, and the restore loaded old rows into them unnoticed. Copies are now numbered on from PostgreSQL's clock, in seconds, and a new table has a
constraint that refuses the numbers from before it. So has the table of refused rows. The restore reports those errors, and the mirror's rows are right throughout.

A trigger that starts a new copy was the other way. It would show the old rows for a while, and a dump of one table would need its function.
Tables that an earlier release made have no such constraint. The test is `MirrorRestoreTest.aRestoreLoadsNoOldRowsIntoANewMirrorsTables`.
