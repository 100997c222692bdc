# Postings with an old input never reached a newer handler

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** After a ledger gained version 2, postings and reversals stayed `pending`.

**Cause.** A posting is a request, and requests were bound to the latest version alone.

**Fix.** `Intake` gives a posting the highest version that takes it, as for a call.

**Test.** `EffectsThroughDeploymentsTest.postingsWithTheOldInputReachALedgerThatHasANewVersion`.
