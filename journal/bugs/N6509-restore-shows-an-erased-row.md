# After a restore, an erased row was shown until the adapter ran

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** `history` printed her address.
- **Cause:** The restored partition had the order, but only the database has the rows' names.
- **Fix:** While an order from before a loss waits for its names, the partition refuses history, and blanks every other item.
- **Test:** `RepeatedErasureTest.aRestoredPartitionShowsNoRowsUntilItsAdapterHasNamedTheErasedOnes`.
