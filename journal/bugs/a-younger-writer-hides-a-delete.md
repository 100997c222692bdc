# A new bill was `+unsent` after a delete of a row that a younger transaction had written

- **Found by:** It was left by the fix that tells a move between partitions from a delete and an insert.
- **Cause:** A tuple shows the number of the command that deleted it only if another transaction wrote it. The capture took a younger writer for one of its own subtransactions.
- **Fix:** It asks whether that writer has committed.
- **Left:** If the transaction itself wrote the tuple, PostgreSQL stores one number for both commands, and no function takes that apart.
- **Test:** `SendsTest.alsoIfAYoungerTransactionHadLastWrittenThat`. `alsoIfItsOwnTransactionHad` is expected to fail.
