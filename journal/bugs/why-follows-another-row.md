# `why` on one bill of a bulk insert led to another order

- **Cause.** A transaction is one action, and a revision keeps only the first wrong cell that its action read. So the path went on from that cell, and the step showed the first changes of the whole transaction.
- **Fix.** `RowPath` goes from the cell or the call through the transaction's rules, to the nearest source that it found wrong. The step shows only the rows on that way. A service's handler declares nothing of the kind, so its path still goes by the first wrong read.
- **Test.** `RulesTest.whyFollowsItsOwnRowThroughTransactionsThatWroteMany`.
