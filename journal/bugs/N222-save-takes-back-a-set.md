# A save took back the session's own set

Found by an outside check of the fixes, by a model. A session read a row, set one field, and saved its copy with another field changed. The first field went back to the value read, also over somebody's later write.

**Cause.** N127's fix applied every edit to the session's copy of the row. A `set` does not change the caller's copy, so the untouched field looked changed.

**Fix.** Only saves are applied to the copy, in both clients.

**Test.** `ClientTest.aSaveDoesNotTakeBackASet`, and its twin in Python. The last step of `aSessionsSaveWritesWhatDiffersFromItsOwnLastEdit` demanded this bug (clear a field with `set`, save the unchanged copy, expect the field back), and was removed.

**Cost.** Putting a field back after a `set` takes another `set`, or a new read, as in the last release.
