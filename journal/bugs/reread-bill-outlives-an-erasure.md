# After a restore, a bill that is read again puts an erased customer back into a service

- **Found by:** A lead of an outside check of attached databases, by a model. It was then seen with a real node, adapter and restore.
- **How it shows:** She is erased in billing alone, and Unpick then goes back to before her bill. The erasure is repeated, the journal is read again, and billing has her invoice. Erase her there again.
- **Cause:** The bill gets the [era](../erasure-eras.md) of its second recording.
- **Open.** A design that has not been built: each answer to the adapter names the last order that the partition has heard of, and the database keeps how far the journal was recorded under each.
  An entry that is read again then has that era, with its commit's time as the clock, since the partition may have been out of touch.
- **Not the time alone:** A database whose clock is slow would lose the invoices from just after an erasure. The test has such an invoice.
- **Test:** `RereadingTest.aBillThatIsReadAgainStaysOnItsSideOfAServicesErasure`, an expected failure.
