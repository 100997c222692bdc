# A posting was taken back twice

**Found by** outside checks of history, of the outbox and of leads, by a model.

**How it showed.** The action that an `into` effect made was undone, by an amendment or by a choice that Unpick offered. Its sender then reversed it too.

**Cause.** Nothing told such an action from any other request, and the outbox still counted it as held.

**Fix.** Amendments, `undo` and `replace` refuse it, and name the action to change. Its questions have groups of their own, so a cascade or an order for a group never takes it in.

**Test.** `PostingsTest.itCanBeKept_butNeitherUndoneNorAmended`.

**Older records.** A reversal now names what it takes back. If a person has undone or amended that, the ledger refuses it on record, and a person is asked (`PostingsTest.oneThatAnEarlierReleaseLetSomebodyUndoIsNotReversedAsWell`).
That costs one look-up in the index for each reversal.

**Left.** Where an earlier release has both undone and reversed a posting, the ledger was wrong before the upgrade, and nobody is asked (`oneThatAnEarlierReleaseHasBothReversedAndUndoneIsAskedAbout`, which is the former expected failure, now demanding a question).
It cannot be mended unasked: somebody may have made up for it, which the record does not show. A question needs a pass over old history and a new kind of doubt on an action that no repair has touched, which was not built.
