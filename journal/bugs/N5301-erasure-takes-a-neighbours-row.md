# Erasing one customer lost another, and brought the erased one back

**Found by** an outside check of the fixes to attached databases, by a model.

**How it showed.** An agent moved Ann from 5 to 6, and Bob from 4 to 5. She was erased and it was revoked. Bob was gone, and Ann was back.

**Cause.** The first fix of N4705 went by keys, and took Bob's arrival at 5 for hers.

**Fix.** The search follows each row's stay under a key. See [erasing in a database](../erasing-in-a-database.md).

**Test.** `ErasureReachTest.aRowThatHasHadOneOfHerKeysComesOutRight`, and `RandomErasuresTest`.
