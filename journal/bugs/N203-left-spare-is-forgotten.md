# What netting had set aside, and a person had left, was charged again

**Found by** an outside check of the fixes, by a model.

**Cause.** Later repairs did not look at such entries.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `PeoplesWordsTest.whatWasSetAsideAndLeftIsNotSentAgainWhenItComesBack`.
