# A patch that added a member to a payload could send no correction

**Found by** an outside check of the fixes, by a model.

**Cause.** The release that read both payloads was chosen by the old one alone.

**Fix.** See [the faults in the fixes of outside effects](effects-after-the-fixes.md).

**Test.** `EffectsThroughDeploymentsTest.aPatchThatAddsAMemberToAPayloadStillCorrectsIt`.
