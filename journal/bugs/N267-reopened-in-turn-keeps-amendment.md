# Two amendments that were reopened, last first, left the first one's value

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A fact of 999 was 45000 after both had been reopened.
- **Cause:** The first reopening repeated the first amendment's run as its own, and that counted as a later repair's.
- **Fix:** Such a run is reworked under the orders that still hold. See [the log of rulings](../log-of-rulings.md).
- **Test:** `TakenBackOrdersTest.amendmentsThatAreReopenedLastFirstLeaveNothing`.
