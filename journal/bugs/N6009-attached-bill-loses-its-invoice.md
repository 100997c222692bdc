# A database's partition that had missed an erasure lost a new invoice

- **Found by:** An outside check of the last fixes, by a model.
- **How it showed:** That partition was down while Bob was erased in billing, and returned while the coordinator was away. He bought again and was charged, but billing had no invoice.
- **Cause:** [N5401](N5401-new-order-loses-its-bill.md)'s fix left attached partitions out, so their transactions always passed for those of a partition that is in touch.
- **Fix:** Out of touch, a transaction's era has the time of its commit. Making its calls wait for the coordinator would need no clock, but would stop all bills in that outage.
- **Test:** `ErasureWithRulesTest.aKeyIsUsedAgainThoughTheDatabasesPartitionHasMissedItsErasure`.
