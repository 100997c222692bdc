# N1416

An undo that swapped unique values was refused.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** PostgreSQL checks a unique index row by row.
- **Fix.** Such rows go back by the spare values that their transaction used. At first they were deleted and inserted again under a lock of the table, since a waiting writer would find its row gone.
- **Limit.** That stays the last resort. Two rows that swap a unique boolean have no value to pass through, so one must be deleted (`ApplicationTest.aSwapWithNoValueToSpareWaitsForTheTablesWriters`).
- **Test.** `ApplicationTest.rowsMayHandUniqueValuesToEachOther`.
