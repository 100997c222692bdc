# A reversal went to a provider that never had the effect

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** After a kind moved to another connector, the new provider got the reversal, and the effect was listed as `compensated`.

**Cause.** An entry did not know its receiver.

**Fix.** See [the kinds](N55-kinds-from-the-loaded-jar.md). Only releases that name the same receiver govern what has left.

**Test.** `EffectsThroughDeploymentsTest.aReversalGoesToTheProviderThatHasThePayment`.

**Older records** do not say where an effect went, and it may have left late, under a later release. The conversion notes how many releases had been active. If they give an effect's kind more than one receiver, nothing is repeated or
taken back until a person has named one (`receiver-unknown`). The doubt passes to a twin. `EarlierEffectsTest` replaces the expected failure, which wanted the right connector from a record that cannot tell.

**Cost.** Most such effects did leave at once, and are asked about all the same. One order answers the group. 0.3.0 kept no code, so a move that only it saw leaves no trace to ask about.
