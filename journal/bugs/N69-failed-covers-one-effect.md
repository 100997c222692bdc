# `failed` covered one effect of a merged correction

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** The others stayed `compensated`.

**Cause.** A finished correction forgot its members.

**Fix.** The book keeps a set of the effects of each shared correction. Corrections that an earlier release finished have none.

**Test.** `PeoplesWordsTest.aCorrectionThatFailedLaterFailedForAllItsEffects`.
