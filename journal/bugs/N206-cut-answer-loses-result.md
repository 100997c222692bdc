# An answer that broke off lost its result

**Found by** an outside check of the fixes, by a model.

**Cause.** It counted as empty, and was not asked for again.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `DeliveryTest.anAnswerThatBreaksOffIsAskedForAgainOnlyIfAResultNeedsIt`.
