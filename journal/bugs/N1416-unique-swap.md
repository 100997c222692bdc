# N1416

An undo that swapped unique values was refused.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** PostgreSQL checks a unique index row by row.
- **Fix.** Such rows are deleted and inserted again, under a lock of the table, since a waiting writer would find its row gone.
- **Test.** `ApplicationTest.rowsMayHandUniqueValuesToEachOther`.
