# K112: a lost action's id, key and receipt came again

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** With positions ahead of the clocks, a new payment got a lost one's key, and the receiver dropped it. A receipt for a lost write was accepted.
- **Cause:** All three were made of the position alone.
- **Fix:** Each leader has a number that no other has, in any history. Receipts carry it, and only those of the source's present leader pass unchecked. Once a partition has lost history, it goes into each new effect's key.
- **Test:** `ReusedPositionsTest.anIdThatIsIssuedAgainHasAnotherKey` and `aReceiptForALostWriteIsStale_thoughItsClockWasAhead`.
- **What failed:** The first try forgot the key once the effect had settled, so its void named another.
- **Cost:** Eight bytes in a receipt. After a loss, every effect keeps an outbox entry until it expires.
- **Open:** The id itself can still repeat (`noIdIsIssuedAgain_thoughPositionsAreFarAheadOfTheClocks`). It is the position, by which every store and index is keyed. Changing that was not tried.
