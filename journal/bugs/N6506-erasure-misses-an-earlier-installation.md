# An erasure missed what an earlier installation had recorded

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** After `attach remove` and a new installation, `history` still showed an erased customer.
- **Cause:** Rows were named only from the present journal, whose tables have new ids.
- **Fix:** The adapter names the same keys in earlier tables of the same name. It also has the partition search that history for the keys, and follows the cascades down.
- **What it leaves:** That search compares texts, and misses a table that was renamed between two installations.
- **Test:** `RepeatedErasureTest.whatAnEarlierInstallationHasRecordedIsErasedToo`.
