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

**Still open.** A million actions pass, in 106 s. With 2.5 million, a node exited soon after drafting began in all seven runs, on a machine with a load of over 100 on 32 cores.
Four of those were paused every few seconds to count their heaps. About 220 to 350 of 512 MB were live before the plan, and up to 500 during it. No one pool had run away:

| In three heap dumps | MB |
|---|---|
| The stores' write-back caches | 59 to 84 |
| Raft's kept and cached entries | 40 to 55 |
| Frames that wait for a slow peer | 2 to 48 |
| The machines' caches of decoded values, and the stores' of records | 20 to 40 |

The stores, the log and the repairs have shares of the heap that come to about two thirds. Links, leaders' inboxes and the machines' caches have fixed bounds each, on top of that.
Cutting the stores to a quarter of the heap, and the log's two shares by half, did not save the nodes, and was not kept. `WaitingMessagesTest` is expected to fail. It shows the bound that is missing
for the inboxes, and not the exit itself.
