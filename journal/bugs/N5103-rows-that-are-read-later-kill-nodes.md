# N5103: A repair whose rows are read again later kills every node

- **Found by** an outside check of limits, by a model. Default nodes died at about 1.3 million changed rows with keys of 240 characters, and again after each restart.
- **Cause.** Each changed row starts a cursor, which waits in `RepairQueue` at its next reader. That queue was wholly in the heap, and a new leader loaded all of it. A histogram showed 1,228,501 cursors in 492 MB.
- **Fix.** A visit weighs what its cursors do, and [the queue's far end lies in the store](../far-visits.md).
- **Test.** `FarReadersTest`. The simulator's tiny caches put nearly all visits there.
