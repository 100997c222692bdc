# A failed block of the psycopg wrapper half committed

**Found by** an outside check of the fixes to attached databases, by a model.

**How it showed.** Two programs written to the manual of 0.7.0 took stock and then raised. The stock stayed taken.

**Cause.** The first fix of N4605 gave up the block's one transaction.

**Fix.** That fix was taken back for another. See [the pools' wrappers](../pool-wrappers.md).

**Test.** `PoolWrappersTest`, with the block of `shop.py` that fails half way.
