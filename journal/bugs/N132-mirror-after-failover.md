# The mirror did not go on after four ordinary events in PostgreSQL

- **Found by.** An outside check of the clients and connectors, by a model.
- **How it showed.** It waited ten minutes for a primary that hung, kept connecting to a former primary, exited when the database was
  dropped for a restore, and forgot `--recopy` while it stood by.
- **Cause.** Only a long socket timeout watched a connection. The driver took any host. An unknown database counted as final. Standing by
  counted as having begun.
- **Fix.** One more connection asks the primary for its sessions, and ends any connection that it does not know. Logins have a short
  timeout, and ask for the primary. An unknown database is waited for, once the mirror has begun. `--recopy` holds until it has been carried
  out.
- **Test.** `MirrorFaultsTest.aStatementOnAPrimaryThatHangsEndsOnceAnotherAnswers` and `aStandbyIsPassedOver_andADroppedDatabaseIsWaitedFor`. No
  test holds the last.
- **Found in the fix** by an outside check of the fixes, by a model. Having waited for a dropped database, the mirror made its tables in the
  new one, and `pg_restore` loaded revoked rows into them. A running mirror now waits while all that it made is gone
  (`MirrorRestoreTest.aRunningMirrorLeavesAnEmptiedDatabaseToItsRestore`).
