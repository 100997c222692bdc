# Erasing a key lost the row that had left it

**Found by** an outside check of the fixes to attached databases, by a model.

**How it showed.** An agent moved Bob from 4 to 7, and Ann was entered as 4 and erased. The revocation deleted Bob. 0.7.0 did the same.

**Cause.** The journal was stripped by key, so only the insert of his change of key was left to undo.

**Fix.** As for [N5301](N5301-erasure-takes-a-neighbours-row.md).

**Test.** The same.
