# N2509: A hold stays at a value that is then taken back or revoked

- **State.** Fixed by [holding only at released results](../holding-at-released-results.md). The rest describes 0.6.0.
- **Found by** an outside check of the fix of N2143, by a model, on a real node.
- **How it shows.** A bot's reinstatement waits, and a sale has its price. Another repair holds the sale at those results. The reinstatement is stopped, and the sale stays at 1,011 instead of 11. After `keep` and the approvals, the customer pays the bot's price again, and `verify` signs that. A revocation in place of the stop leaves the value too.
- **Cause,** by reading. What held results rest on is not recorded, and `Relapse.heldRun` returns the last hold without looking behind it.
- **Tests.** `WithheldResultsTest.aStopLeavesNoHoldAtTheValueThatItTakesBack` and `aHeldSaleLosesAPriceThatIsThenRevoked`, which were expected to fail.
