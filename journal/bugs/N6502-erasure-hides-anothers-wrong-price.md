# Erasing one guest left another overcharged

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** Bob had booked the room and night that Ann had cancelled. After her erasure he was billed from his booking, and a repair of the price left that bill wrong, unasked.
- **Cause:** Unpick deleted the cells under her former key, which were his. His row then counted as never changed.
- **Fix:** The adapter names the [heirs](../erasing-in-a-database.md#keys-that-another-row-has-taken) of her keys, and under those only history is erased.
- **What it leaves:** His cells still go if he had the key before her, and an undo brings him back, or if a column of hers was dropped before his insert.
- **Test:** `ErasedSourcesTest`.
