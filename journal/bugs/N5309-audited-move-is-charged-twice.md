# A bill that moved between partitions was charged twice, if its table had an audit trigger

- **Found by:** An outside check of the fixes for attached databases, by a model.
- **How it showed:** The move was not asked about, as it is [without the trigger](moved-bill-is-sent-again.md).
- **Cause:** The audit row lay between the delete and the insert, which had to be next to each other.
- **Fix:** A delete waits for the next insert in any partition of its table. So a transaction that deletes sent rows in one partition, and then inserts in another, has its first new row asked about.
- **Test:** `SendsTest.soIsOneThatMayOnlyHaveMovedFromAnotherPartition`.
