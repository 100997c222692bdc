# N2001: An acknowledged `save` writes nothing, if its session saw the row deleted and then inserted it anew

**Found** by an outside check of the clients, by a model. It showed in two runs of two, and the control passed.

**Cause.** The save was compared with the row that was gone. The first guess blamed only the clients' `RowCopy`, but the partition also took the old receipt, and skipped the one that showed no row.

**Fix.** The partition ignores receipts from before one that shows the row missing, so every client must read again. A session that inserts a row which it had read compares later saves with both.

**Test.** `ClientTest.aSaveIsNotComparedWithARowThatItsSessionSawDeleted`, the one after it, and `test_a_save_is_not_compared_with_a_row_that_is_gone`.
