# The check of keys refused a rollback

**Found by** an outside check of the fixes, by a model.

**Cause.** It looked only for a member with the old key's name.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `EffectsThroughDeploymentsTest.aReleaseWhoseKeyAndInputBothDifferCanBeRolledBack`.
