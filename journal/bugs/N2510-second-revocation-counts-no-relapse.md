# N2510: A value that is reinstated and revoked again stays, and counts as no relapse

- **State.** Fixed by [holding only at released results](../holding-at-released-results.md). The rest describes 0.6.0.
- **Found by** an outside check of the fix of N2143, by a model, on a real node.
- **How it shows.** A bot's reinstatement waits. The bot is revoked again, which now puts a sale in doubt, and the reinstatement is stopped. The sale has the bot's price, with an ordinary decision. After `keep` and the take-back's approval that price is charged again, and `verify` signs that.
  The price also stays if the sale was undone during the second revocation, and a stop brings it back.
- **Cause,** by reading. The second revocation compares with the waiting reinstatement's revision, so `Relapse.had` finds no relapse. The take-back changes nothing that the sale reads, and revisits only holds.
- **Tests.** `WithheldResultsTest.norIfThatValueWasRevokedAgainBeforeTheStop` and `aStopBringsNoSaleBackAtAPriceThatWasRevokedWhileItWasUndone`, which were expected to fail.
