# A posting was taken back twice

**Found by** outside checks of history, of the outbox and of leads, by a model.

**How it showed.** The action that an `into` effect made was undone, by an amendment or by a choice that Unpick offered. Its sender then reversed it too.

**Cause.** Nothing told such an action from any other request, and the outbox still counted it as held.

**Fix.** Amendments, `undo` and `replace` refuse it, and name the action to change. Its questions have groups of their own, so a cascade or an order for a group never takes it in.

**Test.** `PostingsTest.itCanBeKept_butNeitherUndoneNorAmended`.

**Older records.** A reversal now names what it takes back. If a person has undone or amended that, the ledger refuses it on record, and a person is asked (`PostingsTest.oneThatAnEarlierReleaseLetSomebodyUndoIsNotReversedAsWell`).
That costs one look-up in the index for each reversal.

**Taken back twice already.** Where an earlier release had both undone and reversed a posting, the ledger was wrong before the upgrade. It cannot be mended unasked, since somebody may have made up for it.
So after the upgrade each ledger reads its revised actions once, and tells the sender of each posting that was changed by hand (`EarlierUndos`). If that has reversed it, a person is asked, as `taken-back-twice`.
The test is `PostingsTest.oneThatAnEarlierReleaseHasBothReversedAndUndoneIsAskedAbout`. The pass takes 256 actions at a time, and was not measured.

The posting's key names its first sender, so the pass misses one that had moved to another action before it was reversed (`soIsOneThatHadMovedToAnotherSenderBefore`, which is expected to fail). The first sender would have to pass the word on, and an old record names the taker only in a note that the next repair clears. It also misses a reversal that had run, and was not yet confirmed, at the upgrade. That follows from the code, and was not run.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
