# A reversal went to a provider that never had the effect

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** After a kind moved to another connector, the new provider got the reversal, and the effect was listed as `compensated`.

**Cause.** An entry did not know its receiver.

**Fix.** See [the kinds](N55-kinds-from-the-loaded-jar.md). Only releases that name the same receiver govern what has left.

**Test.** `EffectsThroughDeploymentsTest.aReversalGoesToTheProviderThatHasThePayment`.
