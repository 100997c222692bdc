# `why` on one bill of a bulk insert led to another order

- **Cause.** A transaction is one action, and a revision keeps only the first wrong cell that its action read. So the path went on from that cell, and the step showed the first changes of the whole transaction.
- **Fix.** `RowPath` goes from the cell or the call through the transaction's rules, to the nearest source that it found wrong. The step shows only the rows on that way.
- **Test.** `RulesTest.whyFollowsItsOwnRowThroughTransactionsThatWroteMany`.

## A service's handler (K425)

- **How it showed.** One action billed tea and jam, both at wrong prices. `why` led from the line of jam to the price of tea, and gave no sign that there was another path.
- **Fix.** A handler declares no rules, and no record says which read went into which write. So the step now says how many wrong rows it read, and the path goes to the one whose key has most parts in common with the row that it came through.
- **Not built.** Running the handler again with one read put right at a time would be exact. It needs the replay's code and values on the partition's thread, for a listing.
- **Test.** `BulkWhyTest`, of which two cases were seen to fail.
