# A commit failed after `SET TRANSACTION READ ONLY`

- **Found by:** An outside check of the fixes for attached databases, by a model.
- **How it showed:** `cannot execute DELETE in a read-only transaction`, for one that had written first.
- **Cause:** The deferred trigger of [N4408](N4408-order-behind-open-fix.md) writes at the commit.
- **Fix:** Such a transaction keeps the turn of its last write.
- **Test:** `OrderOfCommitsTest.aTransactionThatIsMadeReadOnlyAfterItsWriteCommits`.
