# An effect ended as `kept`, though nobody had said so

**Found by** an outside check of the core, by a model.

**How it showed.** A revoked agent's booking passed to a clerk's action, which was then amended to want just that booking. The agent's effect was listed as `kept`.

**Cause.** A taker sent its giver one kind of news both when a person had left the effect and when it was right after all.

**Fix.** The second is `MOVED`, and ends as `undone`, like any effect that has moved. So does one that its taker has handed on.

**Test.** `MovedEffectsTest.aBookingThatItsTakerWantsAfterAllHasMoved_andNobodyHasKeptIt`, seen to fail.
