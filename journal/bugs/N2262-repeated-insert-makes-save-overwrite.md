# N2262: A repeated insert made a save overwrite others' fields

**Found** by an outside check of the clients' fixes, by a model. A session inserted a row, read it, repeated the insert under its key, and saved one field. Two others went back.

**Cause.** The fix of N2001 took every insert for proof that the row which was read is gone.

**Fix.** An insert counts only if its action is later than the read's receipt. One with an unknown outcome counts only after the session's own delete.

**Test.** `ClientTest.aRepeatedInsertChangesNoLaterSave`, and `test_a_repeated_insert_changes_no_later_save`.

**Dropped.** Remembering the session's own keys missed an insert that another session had made first.

A second check found that an insert from after the read was taken in again at each repeat. It now counts once: `ClientTest.norDoesOneThatTheSessionHasTakenInBefore`.
