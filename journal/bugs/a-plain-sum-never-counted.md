# A plain sum never counted once its witness had failed

- **Found by:** Writing a second opinion on rules for `verify`, whose first draft believed the same comment.
- **How it showed:** A serializable transaction's total was asked about and not repaired, though Unpick had all of its lines. The manual says that it counts.
- **Cause:** `isPlainSum` compared each column's table with that of the sum, which was never set.
- **Fix:** The columns must all be of one table.
- **Test:** `UnknownSumsTest.aPlainSumCountsIfTheRowsThatUnpickHasGiveIt`.
