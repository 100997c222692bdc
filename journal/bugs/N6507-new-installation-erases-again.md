# A new installation deleted the row of a customer who had signed up again

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** A restore repeated her erasure, after the journal had been removed and installed again.
- **Cause:** Only the removed schema knew that the order had been carried out. An adapter that died before its report did the same with no restore.
- **Fix:** The partition notes which journal it has given an order to. Another one, or one that first reports after a loss, [deletes nothing](../erasing-in-a-database.md#orders-that-are-repeated), and says so.
- **Test:** `RepeatedErasureTest.aNewInstallationDeletesNothingForAnOrderThatARestoreRepeats` and the two after it.
