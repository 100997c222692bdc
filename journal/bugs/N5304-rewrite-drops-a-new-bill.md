# A migration dropped a new bill, and charged an old one again

- **Found by:** An outside check of the fixes for attached databases, by a model.
- **How it showed:** One transaction changed old bills, rewrote the table and inserted a bill. `CLUSTER` did the same.
- **Cause:** The fix of [N4404](N4404-renumbered-bill-unsent.md) linked changes by tuple, and a rewrite uses tuples again. Its guard saw only a rewrite after an insert, and only one that fires an event trigger.
- **Fix:** Each entry names the file of its tuples, and links hold within one file. A new row whose table is then rewritten and changed again is asked about. The file shares a text with the abridged slots, since a new attribute of `unpick.entry` would fail writers that are inside the old trigger during the upgrade.
- **Test:** `SendsTest.aRewriteSendsNoOldBill_andANewOneIsSentOrAskedAbout`.
