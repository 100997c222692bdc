# A restore under a running mirror brought removed rows back

- **Found by.** An outside check of the mirror, by a model.
- **How it showed.** During `pg_restore --clean` the mirror connected again and wrote into half-made tables. The restore's keys then failed,
  and a revoked row stayed.
- **Cause.** The mirror took any table of the right name for its own, in the state that its cursor spoke of.
- **Fix.** It writes nothing while one of its tables lacks its primary key, which a restore adds last. The layout has each table's object
  id, so a table that was made anew is copied again.
- **Test.** `MirrorTest.itWritesNothingDuringARestore_andTrustsNoRestoredTable`.
- **Costs and what failed.** Every row is copied again after a restore of a dump, and once after the upgrade.
