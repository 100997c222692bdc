# N2262: A repeated insert made a save overwrite others' fields

**Found** by an outside check of the clients' fixes, by a model. A session inserted a row, read it, repeated the insert under its key, and saved one field. Two others went back.

**Cause.** The fix of N2001 took every insert for proof that the row which was read is gone.

**Fix.** A session remembers the keys of its last 10,000 inserts.

**Test.** `ClientTest.aRepeatedInsertChangesNoLaterSave`, and `test_a_repeated_insert_changes_no_later_save`.

**Still open.** If another session made the first insert, the answer does not show that it is a repeat. That case of the Java test is expected to fail.
