# A second amendment erased the first

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** Two plans changed different members of one input. Only the second change was left.
- **Cause:** Each was merged into the published input when it was ordered.
- **Fix:** Changes are applied in turn, at replay time. See [the log of rulings](../log-of-rulings.md).
- **Test:** `OrdersAddUpTest.twoPlansChangeDifferentItemsOfOneList`.
