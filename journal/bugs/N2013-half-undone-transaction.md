# N2013: `decision undo` left 116 of one insert's 600 rows

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** A verdict was about one part of a transaction (K123, K214), and the fix of N1413 cut more transactions into parts. A pool's name also covered only the parts after it was set.
- **Fix.** A decision, a cascade or an amendment that undoes one part gets a verdict for each. They are found through the role's index, so old histories need nothing new. All parts have all of the transaction's names.
- **Test.** `ParentsTest.aLargeTransactionIsUndoneWholeForOneOfItsParts` and `ApplicationTest.aNameThatALargeTransactionTakesLateRevokesAllOfIt`. The cascade has none.
- **Cost and limits.** See [K214](K214-large-transactions.md).
