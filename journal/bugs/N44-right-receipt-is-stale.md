# A right receipt was refused as stale during a repair

**Found.** An outside check of histories under faults, by a model. A bot had added 5 to a counter and taken 5 off. While it was being
revoked, receipts of the right value got the final `stale-receipt`.

**Cause.** A counter's notice has no value. An unknown value counted as a different one, and as final once the frontier had passed.

**Fix.** Only a value that is known to differ makes a receipt stale. Otherwise the request gets the retryable `under-repair`.

**Test.** `RepairsEndTest.aReceiptIsNotStaleWhileItsCounterIsOnlyInDoubt`.
