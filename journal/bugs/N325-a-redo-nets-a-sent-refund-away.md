# A redo of several repairs misses an effect that left between them

**Fixed for revocations, reinstatements and reopened orders. Open for the rest.**

**Found by** an outside check of the fixes, by a model.

**How it showed.** An agent is revoked, and the refund leaves. It is reinstated, and the new charge is withheld. The partition is resumed to before both. The ledger was
right, but the charge never left, and nobody was asked.

**Cause.** The [redo](../going-back-in-time.md#repairs) replays under the last rulings. An action that the repairs changed and changed back is untouched, so its effects were not doubted.

**Fix.** A probe drafts the rulings that no longer hold, and the effects that it would change are asked about. Doubting every effect of the revoked principals would have missed those downstream.

**What is left.** One probe stands for all states in between, so it misses a second amendment or patch that restores the first value. It also passes over calls that only it makes,
since a question needs an action. The whole fix would redo each repair by itself, with the peers that are ahead answering as of that repair. That needs their past values and the past revocations,
and would move the work since the resume back and forth.

**Test.** `LostRepairEffectsTest.aVoidThatLeftBetweenTwoLostRepairsIsAskedAbout`, and the two after it. `andOneBetweenTwoAmendments` is expected to fail.

**Closed in 0.5.0.** What was left of this now [goes to a person](../a-loss-is-a-question.md).
