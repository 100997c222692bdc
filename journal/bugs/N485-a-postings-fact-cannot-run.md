# A fact that a posting called only in a replay could never be run

**Found by** an outside check of the fixes, by a model.

**How it showed.** Its question offered only `keep`, which left it unrecorded. The posting's reversal later took back what was never charged.

**Cause.** The fix of [N584](N584-undone-call-of-a-posting.md) marked such calls, and a marked call cannot be replaced or undone. A live fact whose input a replay had changed had the same fault already.

**Fix.** A fact that is out of line with its caller has all its choices, since only they can bring it back in line.

**Test.** `PostingsTest.aFactThatItCallsCanBeBroughtInLineWithIt`.
