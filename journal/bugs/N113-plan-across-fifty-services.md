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

**The second round.** With 2.5 million actions a node still exited, in eight runs of eight. Cutting the stores to a quarter of the heap, and the log's shares by half, had not saved them, and the leaders'
inboxes were the next guess. Summing heap dumps by holder showed no one culprit, but several budgets that counted items, or did not shrink with the number of replicas:

| MB of 512, while drafting | Before | After | Change |
|---|---|---|---|
| Stores' values | 103 | 59 | Each of three generations had passed its size by a batch. They are now weighed, and a small store has less slack |
| Stores' readers for repairs | 32 | 28 | Their caches and open files follow the store's budget. The open files were bounded after that dump |
| Leaders' decoded values | about 70 | about 20 | Each of some 70 shelves had a capacity, and now all of a leader's have one together. Their filters stop growing. Fewer bytes may be uncommitted |
| The logs' rings | 30 | 5 | Each had places for 131,072 entries from its start. It now has those for four snapshots |
| Inboxes | under 2 | 33 | The node's leaders share a sixteenth of the heap (`WaitingRoom`). That dump caught it full |
| Everything | 400 to 430 | 291 | |

Followers' queues and the links' backlog of messages now follow the heap too, and the log's two caches have a sixteenth each. The changes were not measured one by one.

With all of them, two runs of two planned and applied all 2.5 million on default nodes, in about 300 s, on six to ten shared cores at a load of over 120. The most that a full collection left was 332 MB.
A run without the bounds on the links and on open files also lived, at 387 MB.

**Tests.** `WaitingMessagesTest`, `ShelfTest.allOfALeadersShelvesTogetherKeepWithinItsMemory` and `LargeBatchTest.soDoFullBatchesOfShortValuesInASmallStore`.

**Its cost.** Speed was not compared. A node with over eight replicas serves a lagging follower from disk sooner, and takes snapshots twice as often under light traffic. One with dozens waits for its stores after batches of over 1.5 MB.
Each share is a bound, but they can still add up to more than these runs used, and an action near its size limit comes on top.
