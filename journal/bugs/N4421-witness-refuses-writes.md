# A witness failed the application's writes

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** Every write to a summing table failed: under forced row security, with other collations on the two sides of the foreign key, or after a key was widened.

**Cause.** The witness's query ran in the application's commit with no handler, under a cached plan that did not depend on its own table.

**Fix.** The last two cases now work. Any other failure is noted, and the write commits. See [witnesses that fail no write](../witnesses-fail-no-write.md).

**Test.** `HostedTest.aWriteCommitsThoughItsWitnessCannotRead`, and `WitnessTest`.
