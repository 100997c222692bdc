# K112: a lost action's id, key and receipt came again

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** With positions ahead of the clocks, a new payment got a lost one's key, and the receiver dropped it. A receipt for a lost write was accepted.
- **Cause:** All three were made of the position alone.
- **Fix:** Each leader has a number that no other has, in any history. Receipts carry it, and only those of the source's present leader pass unchecked. Once a partition has lost history, it goes into each new effect's key.
- **Test:** `ReusedPositionsTest.aPaymentAtTheClockValueOfALostOneHasAnotherKey` and `aReceiptForALostWriteIsStale_thoughItsClockWasAhead`.
- **What failed:** The first try forgot the key once the effect had settled, so its void named another.
- **Cost:** Eight bytes in a receipt. After a loss, every effect keeps an outbox entry until it expires.
- **The id:** A clock that is ahead only counts, so a recovery that skipped too little issued every lost id again. It now skips 100,000 positions for each second by which its lead has shrunk from ten minutes, the most that lets nodes link. That puts it up to a minute further ahead. `noIdIsIssuedAgain_thoughPositionsAreFarAheadOfTheClocks` failed before.
- **The rest:** That fails if the clock was ahead only in the lost time, since nothing that survives knows those positions. Now [each loss begins a lineage](../lineage-in-positions.md), which is part of every later position. `norIfTheClockWasAheadOnlyInTheLostTime` and `anOrderThatNamesALostActionHitsNoOther` failed before.
