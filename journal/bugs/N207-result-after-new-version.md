# Answers failed after their handler got a new input

**Found by** an outside check of the fixes, by a model.

**Cause.** They were cut to the old release's members.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `EffectsThroughDeploymentsTest.anAnswerIsTakenByTheVersionOfItsHandlerThatIsActiveWhenItComes`.
