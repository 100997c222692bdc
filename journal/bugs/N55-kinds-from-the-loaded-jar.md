# The outbox took its kinds from the leader's jar

**Found by** an outside check of the operator's tools, by a model.

**How it showed.** In a rolling deployment, effects of the active release became `kind-missing`, or their results were dropped, if the new jar lacked the kind or its `onResult`.

**Cause.** Handlers ran from the active release, and the outbox asked the loaded one.

**Fix.** `outbox.Kinds` finds each declaration among the releases that have been active. An entry keeps the release that its effect left under, unless that is the one of its action's time, so most effects still store nothing. Effects that were stranded go on by themselves.

**Test.** `EffectsThroughDeploymentsTest.theActiveReleasesEffectsAndResultsGoOnUnderALeaderWhoseJarLacksThem`, and its test of random deployments.

**Cost.** Outbox entries have format 3. An earlier entry does not say where its effect went, so the release of its action's time is assumed. That is wrong for one that a repair or a late retry sent after its kind had moved to another connector.
