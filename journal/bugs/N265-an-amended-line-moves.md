# An amendment of one line landed on another

**Found by** an outside check of the core, by a model.

**How it showed.** An operator amended `lines.1.price` of a call, and then revoked the bot that had put the first line in. The price went to the line
that had been third. The card was charged 4545 for 745, and nobody was asked.

**Cause.** In the [log of rulings](../log-of-rulings.md), changes are merged into what the parent offers at replay time, and they named items only by their places.

**Fix.** An order keeps the list that its author saw. The place holds if the list is as long, and no other place has come to look more like the item.
Otherwise the item is sought by its values. If there is not just one, the input fits no handler, and the action awaits a decision.

**Not chosen.** Asking whenever the list differs: an amended note would then no longer add up with a revoked price in the same line.
An item that is replaced by another in its own place takes the change, as a member of the input itself would.

**What failed.** The list was first part of what a retry had to repeat. A plan that had drafted the first try showed another, so the retry got `key-reused`.

**Cost.** Such an order stores its lists, and they count towards its 4 Mi characters.

**Tests.** `ChangesTest`, `OrdersAddUpTest.aChangeToAnItemFollowsItToAnotherPlace`.
