# An order behind an open correction kept the agent's price

- **Found by:** An outside check of rules, by a model.
- **How it showed:** A clerk's correction committed just after an order at the agent's 300. The order stayed at 300, unasked.
- **Cause:** The journal ordered transactions by their last writes, so the rule was tried on a price that had not been committed.
- **Fix:** Writers of what rules read take their turn as they commit. See [the account](../sending-each-row-once.md#the-order-of-commits).
- **Test:** `OrderOfCommitsTest`.
