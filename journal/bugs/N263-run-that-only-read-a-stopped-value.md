# A stop kept a run that had only read the stopped repair's value

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A call that the standing rulings reject kept a successful run, and the stock was -3.
- **Cause:** Later runs were looked at only if the stopped repair had revised the action itself.
- **Fix:** A run is also reworked if the take-back changes a value that it saw. See [the log of rulings](../log-of-rulings.md).
- **Test:** `TakenBackOrdersTest.aRunThatOnlyReadAStoppedRepairsValueEndsToo`.
