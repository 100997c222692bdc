# A new field was written before its release was active

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** The edit was acknowledged, and the next leader's reads lacked the field.

**Cause.** Edits and reads used the leader's jar.

**Fix.** They use the active release, through `Deployments.inActive`, as invocations did. A compiled edit carries its release.

**Test.** `EffectsThroughDeploymentsTest.aNewFieldCanBeWrittenOnlyOnceItsReleaseIsActive`.
