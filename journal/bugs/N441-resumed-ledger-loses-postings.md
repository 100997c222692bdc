# A resumed ledger loses postings for good

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** A ledger was resumed from a replica that lagged. The postings since were gone, though their senders had lost nothing. A later revocation reversed them all the same, and an account fell to -50.

**Cause.** A posting is a request from the outbox, and no packet on a link. So the recovery of calls never saw it.

**Fix.** Senders keep copies, and give them again in a redo. See [going back in time](../going-back-in-time.md#what-others-have-built-on-lost-work), which has the cost.

**Test.** `LostWorkTest.aLedgerGetsItsPostingsAgain_onceEach`, and the two after it.
