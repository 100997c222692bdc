# A take-over repriced new orders at an undone price

- **Found by:** An outside check of rules, by a model.
- **How it showed:** An order of two at 100 was rewritten to 600, and charged so.
- **Cause:** The old cluster's undo did not count as a lost one, by the same test as in [N4401](N4401-take-over-charges-again.md), so its row was not marked as stray.
- **Fix:** The same.
- **Test:** `RereadingTest.aTakeOverDoesNotBringAnUndonePriceBack`.
