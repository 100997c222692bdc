# A refund that was left went out after its payment had come back late

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** `leave` on a refused refund, a reinstatement and a revocation sent the refund unasked, if the payment was over an hour old.

**Cause.** The word was kept as the entry's next question. `late` overwrote that, and was dropped because the payment was right.

**Fix.** The word outranks every other question, and only another word ends it.

**The same mistake elsewhere.** The word was also lost when the payment moved to another action or was set aside for a twin, and when a paused sender reported after a repair. It now goes with whatever is handed over.

**Tests.** `LeftRefundsTest`. Three tests of `PeoplesWordsTest` ended with such a refund leaving unasked after a move. They now demand the question first, and then the same refund.
