# N5103: A repair whose rows are read again later kills every node

- **Found by** an outside check of limits, by a model. Default nodes died at about 1.3 million changed rows with keys of 240 characters, and again after each restart.
- **Cause.** Each changed row starts a cursor, which waits in `RepairQueue` at its next reader. That queue is wholly in the heap, and a new leader loads all of it. A histogram showed 1,228,501 cursors in 492 MB.
- **Open.** Not tried yet. Working the queue off in order is what fills it, so its far end must lie in the store.
- **Test.** None yet.
