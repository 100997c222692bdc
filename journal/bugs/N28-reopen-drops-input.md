# `undo` and `reopen` dropped a replaced input

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** The original input ran again, and nobody was asked.
- **Cause:** The undo overwrote the replacement, and reopening invented an inverse.
- **Fix:** Reopening marks only that repair's entries. See [the log of rulings](../log-of-rulings.md).
- **Test:** `OrdersAddUpTest.reopeningAnUndoLeavesTheAmendmentBeforeIt`.
- **Also:** `reopen` now also counts a decision that a later one had overruled, so `ReopenTest` expects other counts.
