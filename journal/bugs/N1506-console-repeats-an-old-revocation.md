# N1506: A later revocation in the console blocked nobody

**Found** by an outside check of the console, by a model. After one lost answer, the old repair opened as "done".

**Cause.** `keyedPost` kept an unanswered key for good.

**Fix.** If a repeat is answered with a repair that is no longer a plan, the order is sent under a new key.

**Test.** `ConsoleOrdersTest.aRevocationIsNoRepeatOfOneThatHasBeenAppliedSince`.
