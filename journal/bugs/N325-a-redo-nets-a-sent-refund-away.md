# A redo of several repairs misses an effect that left between them

**Open.**

**Found by** an outside check of the fixes, by a model.

**How it shows.** An agent is revoked, and the refund leaves. It is reinstated, and the new charge is withheld. The partition is resumed to before both. The ledger is
right, but the charge never leaves, and nobody is asked.

**Cause.** The [redo](../going-back-in-time.md#repairs) replays under the last rulings. An action that the repairs changed and changed back is untouched, so its effects are not doubted.
That is sound only if the later repair's effects had all left too.

**Tried.** Only on paper. Only a replay of each repair by itself can find those actions, and peers that are ahead cannot answer as of an earlier repair.
Doubting every effect of the revoked principals would miss those downstream.

**Test.** `LostRepairTest.aVoidThatLeftBetweenTwoLostRepairsIsMadeUpForOrAskedAbout`, expected to fail.
