# A payment that was left went out after a revocation and a reinstatement

**Found by** an outside check of the fixes, by a model.

**Cause.** The first repair cleared the person's word, since nothing was wanted.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `PeoplesWordsTest.aPaymentThatWasLeftIsAskedAboutAgainAfterItHasGoneAndComeBack`.
