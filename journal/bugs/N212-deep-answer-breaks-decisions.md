# A receiver's deeply nested answer broke the list of decisions

**Found by** an outside check of the fixes, by a model.

**Cause.** Answers were not held to the limits.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `DeliveryTest.aMemberOfAnAnswerThatIsPastTheLimitsIsNotTaken`.
