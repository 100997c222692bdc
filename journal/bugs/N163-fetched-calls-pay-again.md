# A resumed callee paid again for each call that it fetched

**Found by** an outside check of the fixes, by a model.

**How it showed.** A receiver that deduplicates got 11 payments for 6 sales.

**Cause.** An effect's key comes from its action's position, and a [fetched call](../going-back-in-time.md) runs at a new one.

**Fix.** The effects of such a call, and of its calls to the same partition, await a decision as `outcome-unknown`. Keys made from the call's parent would
avoid the question, but would change every key, and still fail if the parent ran again too. The cost is one decision for each such effect.

**Test.** `PartitionGoesBackTest.theEffectOfACallThatIsFetchedAgainGoesToAPerson`.
