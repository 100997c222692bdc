# After a restore, a bill that is read again puts an erased customer back into a service

- **Found by:** A lead of an outside check of attached databases, by a model. It was then seen with a real node, adapter and restore.
- **How it shows:** She is erased in billing alone, and Unpick then goes back to before her bill. The erasure is repeated, the journal is read again, and billing has her invoice.
- **Cause:** The bill gets the [era](../erasure-eras.md) of its second recording.
- **Fix:** Each answer to the adapter names the last order that the partition has heard of, if it is in touch with the coordinator. The database keeps how far the journal was recorded under each, and an entry that is read again has that era.
- **What it leaves:** An entry whose answer was lost, or came while the partition was out of touch, counts as later than an order that was heard before the next answer. So does all that 0.7.0 recorded before its own erasures.
- **Not the time alone:** A database whose clock is slow would lose the invoices from just after an erasure. The test has such an invoice.
- **Test:** `RereadingTest.aBillThatIsReadAgainStaysOnItsSideOfAServicesErasure`.
