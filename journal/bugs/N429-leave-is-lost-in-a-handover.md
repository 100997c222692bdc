# A person's `leave` was lost when what was sent was handed over

**Found by** an outside check of the clients and connectors, by a model, and at the same time by looking for [N427](N427-left-refund-goes-out-if-late.md)'s mistake elsewhere.

**How it showed.** A refund was left, its payment passed to another entry, and a later repair sent the refund unasked.

**Cause.** A handover took the payment, its key and its answer, but not the word.

**Fix.** The word goes with them.

**Tests.** `LeftRefundsTest.notIfItsPaymentMoves`, and `PeoplesWordsTest.aChargeWhoseRefundBouncedIsNotMadeAgainWhenItComesBack`.
