# K233: verify ran out of heap

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** Two million decisions did not fit in 96 MB.
- **Cause:** The oracle kept orders, moved calls and the keys of one key's rows in the heap.
- **Fix:** All three go to its scratch stores (`ActionTable`, `ScannableKeys`), and a repair's orders are read a page at a time.
- **Test:** `ManyOrdersTest`, which failed before, and `ScannableKeysTest`. Millions of moved calls or rows were not tried.
- **Cost:** Once a partition's keys have spilled, each of its scans reads the scratch store.
