# Old effects could not be reversed once their payload gained a member

**Found by** an outside check of the outbox, connectors and clients, by a model.

**How it showed.** Each became `compensation-threw`.

**Cause.** The stored payload was read with the loaded jar's record.

**Fix.** [`Kinds`](N55-kinds-from-the-loaded-jar.md) takes the newest release that can read the payload. Taking the release of the time would have kept a mended reversal from ever being used.

**Test.** `EffectsThroughDeploymentsTest.aPayloadFromBeforeItGainedAMemberIsReversed`.
