# The probe misses what a lost reinstatement changed back from an amendment

**Found by** an outside check of the fixes, by a model.

**How it showed.** An agent was revoked. A resume then lost an amendment that changed a payment, and the agent's reinstatement, which changed it back. No probe was made, and the next refund went under a used key.

**Cause.** The [probe](../going-back-in-time.md#repairs) drafted only the lost repairs' own rulings. The revocation that held between them was older.

**Fix.** A lost reinstatement that follows another lost repair adds a revocation of all that its principal did. If the real one was narrower, some questions are needless.

**Test.** `LostRepairEffectsTest.soIsOneThatALostReinstatementChangedBackFromAnotherRepairsValue`.
