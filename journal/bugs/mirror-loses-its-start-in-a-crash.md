# A crash of PostgreSQL took back the start of a mirror's copy

- **Found by** CI, once, in `MirrorFaultsTest.theCommandAgreesAfterARepairInWhichItPostgresAndANodeWereKilled`: the copy's number went from 63869412 to 63869414.
- **Cause.** That number is the second at which a copy began, so the crash came within two seconds of the mirror's start. With `synchronous_commit = off` it took back the first page, which the test had already seen.
  That run's log was not read. Had the crash come a moment earlier it would have taken the tables too, and the running mirror would have waited for a restore for ever.
- **Wrong guess.** That the killed node had lost the feed's cursor. That would have raised the number by one.
- **Fix.** The commits that make tables or begin a copy are flushed, whatever the setting. Other pages may still be taken back, with their cursor. The test that failed is unchanged.
- **Test.** `MirrorFaultsTest.aCrashTakesBackNeitherItsTablesNorTheStartOfItsCopy` slows the log's writer, and lost the tables before the fix.
