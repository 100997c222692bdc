# A session that reread one row could not write after 256 rounds

Found by an outside check of the fixes, by a model. Loops that had worked were refused as `too-large`.

**Cause.** N128's fix kept a receipt for every value seen, without bound.

**Fix.** `Citations` always keeps the latest read of each request. Earlier ones stay while all fit in 256 receipts and half a request, for up to 23 hours. The oldest go first, and a request's first read last.

**Test.** `ClientTest.aSessionReadsAndSavesOneRowManyTimes`, and Python's `test_a_session_writes_after_many_reads_of_a_changing_row`. The bounds on size and age have no test.

**Costs, and what was dropped.** Past those bounds a value that was read again is not cited. A long loop sends up to 256 receipts with each write. Dropping an earlier read once one write had cited it was rejected: the second of two writes that rest on it would bring N128 back.
