# A repair's effects vanished from its listing with their service's last kind

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** The counts had one, and the listing none.

**Cause.** The listing skipped services whose loaded jar had no kinds.

**Fix.** It asks every partition that the repair touched.

**Test.** `EffectsThroughDeploymentsTest.aRepairsEffectsStayListedOnceTheirServiceHasNoKindLeft`.
