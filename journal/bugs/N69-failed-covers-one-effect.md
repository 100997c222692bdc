# `failed` covered one effect of a merged correction

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** The others stayed `compensated`.

**Cause.** A finished correction forgot its members.

**Fix.** The book keeps a set of the effects of each shared correction.

**Test.** `PeoplesWordsTest.aCorrectionThatFailedLaterFailedForAllItsEffects`.

**Older records** have no such set. After the upgrade one pass sorts their corrected effects by recipient. `failed` then asks about each of that recipient's others too (`maybe-failed`), since any may have shared the message
(`EarlierEffectsTest.whenACorrectionHasFailed_theRecipientsOthersAreAskedAbout`). Until the pass has ended, such an order is `unavailable`.
