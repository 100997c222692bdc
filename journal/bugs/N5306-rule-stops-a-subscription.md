# A rule stopped logical replication into the table that it reads

- **Found by:** An outside check of the fixes for attached databases, by a model.
- **How it showed:** From PostgreSQL 16 on, the apply worker failed with `cannot fire deferred trigger within security-restricted operation`.
- **Cause:** The fix of [N4408](N4408-order-behind-open-fix.md) queued a deferred trigger for every writer of such a table.
- **Fix:** A replica takes its turn at its last write, as before, unless the table's key is deferrable.
- **Test:** `OrderOfCommitsTest.aReplicaQueuesNoDeferredTrigger`.
