# A second scan was given the first one's recorded keys

**Found by** an outside check of the repair engine's fixes, by a model.

**How it showed.** A handler scanned a prefix up to `\uffff`, inserted a row, and scanned further from the same start with a limit. A repair kept the revoked price under a false `now-throws` decision. No release had this bug.

**Cause.** The fix of [N5001](N5001-scan-after-an-insert-strays.md) took the first scan's record for release 0.3.0's form of the second, before it reached the second's own record.

**Fix.** `Reads.scanned` falls back on that form only if no record covers the scan.

**Test.** `ReadsTest.itsOwnRecordComesBeforeThatOfAPrefix`, seen to fail.
