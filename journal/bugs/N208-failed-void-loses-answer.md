# A label whose void had failed came back without its answer

**Found by** an outside check of the fixes, by a model.

**Cause.** The answer was not kept.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `PeoplesWordsTest.aLabelWhoseVoidFailedComesBackWithItsAnswer`.
