# N1416

An undo that swapped unique values was refused.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** PostgreSQL checks a unique index row by row.
- **Fix.** Such rows go back by the spare values that their transaction used. At first they were deleted and inserted again under a lock of the table, since a waiting writer would find its row gone.
- **Second fix.** If the transaction used none, as when it deleted and inserted its rows, they pass through made-up integers, texts or UUIDs (`ApplicationTest.norDoesOneWhoseTransactionUsedNoSpareValue`).
- **Not built.** Swapping the primary keys instead makes a waiting writer miss its row too. A look for waiting writers misses a statement that has its snapshot and has yet to reach the row. Null is a spare in many columns, but a later write of null would then be asked about as a value that was undone.
- **Limit.** The lock stays the last resort, for other types and for checks that forbid those values. Two rows that swap a unique boolean have no value to pass through, so one must be deleted (`ApplicationTest.aSwapWithNoValueToSpareWaitsForTheTablesWriters`).
- **Test.** `ApplicationTest.rowsMayHandUniqueValuesToEachOther`.
