# The postings of a lost sender stay in the ledger

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** A shop was resumed, and had lost ten of a bot's sales. The ledger kept their postings. No revocation reached them, and nobody could undo them.

**Cause.** As in [N441](N441-resumed-ledger-loses-postings.md).

**Fix.** The ledger asks the sender about each posting since the loss, and undoes those whose action is gone. See [going back in time](../going-back-in-time.md#what-others-have-built-on-lost-work).

**Test.** `LostWorkTest.thePostingsOfALostSenderAreUndone_andNoOthers`.
