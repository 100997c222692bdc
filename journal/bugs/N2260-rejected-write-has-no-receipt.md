# N2260: The rejection of a write has no receipt

**Found** by a model that wrote one set of cases for all clients. A purchase is rejected with "It costs 99", a credit follows, and the repair of that price asks nobody.

**Cause.** Only queries' rejections have receipts.

**Fix.** None was tried. A receipt is easy to give, but a session would count each rejection among its 256 sources, and could not repeat the write to be rid of a stale one. So a loop that works today would stop. The rejected request itself is listed if it would now succeed.

**Test.** `NoReadIsLostTest.whatRestsOnTheRejectionOfAWriteIsAskedAboutToo`, expected to fail.
