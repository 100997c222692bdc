# After a bounce, a correction withdrew the wrong message

**Found by** an outside check of the fixes, by a model.

**Cause.** An offshoot was matched with its origin by payload, and not by key.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `PeoplesWordsTest.aWithdrawalThatBouncedAndWasLeftIsPartOfEachLaterCorrection`.
