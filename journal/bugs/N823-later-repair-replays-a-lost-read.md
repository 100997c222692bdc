# A later repair replays the reader of a lost write, unasked

**Found by** an outside check of the fixes, by a model.

**How it showed.** Sales had looked up a fee of 7, whose write a resume lost. One was kept, and one still awaited its decision. Revoking an earlier writer made both 3, and no question was left.

**Cause.** The fix of [N465](N465-honest-readers-are-repaired.md) raised `read-lost` only in the redo. Any later repair that reached the action replayed it in the ordinary way.

**Fix.** An action that has had that question gets it again, until a person gives it an input or has it run (`Rerun.restsOnALostWrite`).

**Test.** `LostWorkTest.aLaterRepairAsksAgain_andDoesNotReplayIt`.
