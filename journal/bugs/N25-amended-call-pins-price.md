# An amended call kept a revoked agent's price

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** After the note of a call was amended, revoking the pricing agent left the bill at its price.
- **Cause:** The verdict held the whole merged input.
- **Fix:** It holds only the changes. See [the log of rulings](../log-of-rulings.md).
- **Test:** `OrdersAddUpTest.anAmendedCallStillTakesItsOtherMembersFromItsParent`.
