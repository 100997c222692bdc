# A plan across 50 services put every node in a crash loop

**Found.** An outside check with 50 services on three default nodes, by a model. A million small actions, each under its own key, were
enough.

**Cause.** Each partition and each epoch had fixed bounds: 32 MB of keys, 48 MiB of visits, 20 MB of cached drafts and 8 MiB of blocks. A
node led 17 partitions.

**Fix.** A node gives its leaders an eighth of its heap, in equal shares, and a partition divides its share among its epochs. All those bounds
are parts of that, as are the packets that wait for a full queue. The shares follow changes of leader, and a new leader moves what does not
fit to the store, a page for each commit.

**Test.** `LargeDraftsTest.manyKeysKeepWithinTheLeadersShareOfMemory`.

**Cost, and what is left.** Equal shares need no bookkeeping between threads, but a busy partition cannot use what idle ones leave. It then
goes to its store sooner.

**What failed.** The first version gave a fifth of the heap, and the nodes still exited. A heap dump showed why. The 51 stores took more than
their third, since each had at least 4 MiB. Queued visits held their recorded actions unweighed, and each leader had a dozen jobs whose
amendments were weighed by their inputs alone. Those are now counted, and a leader has only as many jobs as its share allows.
