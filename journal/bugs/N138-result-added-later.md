# A rebooking's answer was not taken after its kind gained `onResult`

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** The new tracking number was missing.

**Cause.** The new handler was run for the old booking, whose answer was never kept.

**Fix.** A result is that of [the release under which its effect left](N55-kinds-from-the-loaded-jar.md).

**Test.** `EffectsThroughDeploymentsTest.onlyARebookingHasAResultIfItsKindHasGainedOneSince`.
