# Bills were sent as one part of their transaction left them

- **Found by:** An outside check of rules, by a model.
- **How it showed:** A run that inserted 1,000 bills, discounted them and deleted a tenth charged all 1,000 in full.
- **Cause:** `CommitRules` saw one part of 4,000 cells at a time.
- **Fix:** The packer marks the last change of each new row. See [the account](../sending-each-row-once.md#what-is-sent).
- **Test:** `SendsTest.aLargeTransactionsBillsAreSentAsTheyWereCommitted` and `aRepairAmendsABillWhicheverPartWorkedItOut`.
