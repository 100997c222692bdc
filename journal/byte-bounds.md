# Bounds in bytes

[Large actions](large-actions.md) bounded each batch by size, and left a caveat in the docs. Programs written outside the project then stopped
default nodes with legal use, in five ways. Each had a limit, but the limit counted items.

| Work | What was unbounded in 0.3.0 | Now |
|---|---|---|
| A handler counts 1,500 rows of 200 KB | A scan decoded its whole page, and the cache kept every row that was touched until the next drain | One page of 1 MiB at a time. Past 4 MiB the cache keeps only the last row |
| Many exports of rows of 250 KB at once | The same scan, a page of 64 such queries, and any number of pages | A page ends at 1 MiB, queries wait for a later drain, and a node builds three pages at once |
| 3,000 calls each look up a small field of a large row | A fetch carried the whole row, and all were answered in one drain | Large cells come only when read. A drain answers 4 MiB. Waiting actions hold 16 MiB |
| 256 look-ups, one after another | Nothing, but the first was 3 s old before the last arrived, so the chain started again for ever | Each round trip also renews what is half as old |
| Four bodies that stall, without a token | The room was bounded, but whoever came first kept it | Whoever has been slow for longest makes way, and small requests have a reserve |

## One rule

A step spends the bytes that it loads or builds from a `Quota`, and the item that passes the limit is the last. So a step always gets somewhere, and
takes at most its quota and one item. Pages of the store, queries and drains are such steps. What is held across steps, as fetched rows and HTTP
bodies are, needs a second rule for who gives way. Among waiting actions it is the youngest, so the oldest always ends. Among clients it is the slowest.

| Option | Why not, or why |
|---|---|
| Reserve room before each fetch | The size is unknown, and fetches to a partition that is down would keep all the room. Not built. |
| Refuse queries when a drain is full | One command asks many partitions, and any refusal would fail it. Not built. |
| Make the store's `scan` return short pages silently | A caller that takes a short page for the end would lose rows. The quota is an argument, and says whether the end was reached. |
| Store large cells apart from their row | It would make a small change to a large row cheap, and needs a new format for rows. Not built. |

## The one item

The largest item is an action. Each of its limits was met alone, but not their sum, and a small change saves its whole row. These are single runs on
three default nodes of a machine at a load average of about 50, with eight or twelve such actions sent at once to two partitions. Each overwrites values of Chinese text that it has read.

| Entry, by calculation | Result |
|---|---|
| 16 MB | All done in 7.8 s, with no election |
| 25 MB | All done in 28 s, with 13 elections and no lack of memory |
| 54 MB | A replica ran out of memory already under the entries of 21 to 25 MB that set this up. None of 54 MB was done in 120 s |
| 22 MB, just within the limit, which only wrote | Two runs: all done in 5.9 and 8.9 s, with no election |

A fixed limit of 16 MiB would have failed actions that 0.3.0 ran well on larger heaps. So the limit is a 24th of the heap. It may differ from node to node, so
a verdict stands until the action runs again.

The run at 54 MB also showed that Vert.x logs an `OutOfMemoryError` and goes on, which left a link reading a body as headers. The link now closes.

## Replays

At first only live actions were weighed, since a row's other cells are dear to find at a past position. Now a replay is too, and awaits a decision if it is too large. It is first weighed as if
each text were as long as it may be. That needs no past value, and passes an action whose rows have up to about 20 texts, or fewer if it replaces them.

Weighing the others showed that a key's draft kept every past value that it had seen, so long ones are now let go. And a decision's record gave all of an action's reads their repaired values:
58 texts that the agent had blanked came to 15 MB, with no bound. It now stops after a page of changed values, which is enough to show that the recorded run does not hold.

An undo cannot be refused, so a repair can still join fields that were never in a row together. On default nodes, rows of 33 and 49 MB were repaired in 2 s with no lack of memory. No action
could then change such a row, so one that only shortens a row is now allowed at any size (`JoinedRowTest`). It takes some 37 texts of one row at their limit, in a script of three bytes a character.

## Many partitions at once

That limit is for one action. Entries of 18 MB in two partitions once stopped two replicas inside JRaft. On MicroRaft 32 such entries passed, and the error
was not seen again. But eight partitions ran out of heap, and stayed down. These are single runs on three default nodes of a busy machine. Each sends rounds of eight actions
at once, to eight partitions.

| Entries | Change | Logged `OutOfMemoryError`s | Result |
|---|---|---|---|
| 32 of 21 MB | None | 13 | Stuck in the second round, and two nodes exited |
| | A node's leaders take turns with entries over 8 MiB | 33 | Stuck in the second round |
| | The store writes a buffer out once it is 6 MiB over its size | 6 | All done, in 4.0 to 6.1 s a round |
| | Both | 0 | All done, in 2.0 to 3.6 s a round |
| 64 of 8 MB | Both | 3 | All done |
| | Both, and no slack after a record over 2 MiB | 0 | All done |
| 32 of 21 MB | The same, with turns only over 12 MiB | 0 | All done, in 1.2 to 2.5 s a round |

The first guess was too many copies in flight, and taking turns alone did nothing. A heap dump showed 360 MB in the stores: 120 each in history's blocks, the encoder behind
them, and values' pages. A store's budget was kept by counting buffers, and a buffer of 1 MB that had taken 10 stayed until later batches pushed it out.
No check saw it, since all ran large actions in few partitions. `LargeBatchTest` now weighs the heap: eight stores kept 403 MB before.

Full batches of small actions wait neither for the disk nor for a turn, so many partitions that are all sent such batches can still pass their budgets. That was not tried.
A turn is awaited for at most 2 s, so that a group without a majority only delays the others. The drill's thread also halted its node on a full heap, and now only ends.

That was not enough where CPU is short. Five rounds of 16 requests of 21 MB went to eight partitions, with two such clusters on four busy cores. On 8 cores of their own, five runs had logged no error.

| Change | Result of two runs |
|---|---|
| None | A node ran out of heap and stopped, in the third and the fourth round |
| A patience of 30 s | The same, in the second and the third |
| An entry is encoded into a buffer of the right size | The same, in the second |
| The turn is claimed before the action is saved, and otherwise a request is refused and a call waits | All done, in 8 to 17 s a round. 48 such calls took 57 and 58 s |

A leader that waited for its turn had already built its batch, so each of a node's leaders held one.

## Repairs, and what heap dumps showed

A repair of those 48 calls stopped a node in both runs. With calls whose texts all differ, the live calls alone stopped one in six runs of six.
The JVM threw no error in those, and the watch then still stopped a node after one full collection, but the heap was tight. So we summed the long arrays
in heap dumps by their path from a root. No one thing was large. Each partition held a little in many places:

| Holder | Now |
|---|---|
| Each leader's buffer for encoding stayed at 16 MB for good | It is let go with its batch |
| A call without a turn ran again at every tick, in every leader, with about 25 MB each time | It claims the turn first |
| A follower that was behind loaded and decoded entries for all its groups: five at once in one dump | Entries over 4 MiB wait for a `HeapRoom` before they are loaded |
| The log copied an entry to write it | It writes from the entry's array |
| A repair's batches have no records, so stores kept their slack: 97 MB | Long values end the slack too |
| Leaders cached long blocks of drafts: 43 MB | They go once committed |
| Calls of 12 MB took no turn: 298 and 363 MB in two dumps | Turns begin at 4 MiB |

Two more were found by reading. A queued visit kept its whole action, and weighed 256 bytes. And nothing bounded a node's jobs by bytes. A job's size is not known
until it has run, so `JobStore` weighs it as it goes. Past 1 MiB it waits for room for the largest action, and keeps what it weighed until its batch commits. Small jobs never ask.
A claim lapses 10 s after its job, so a group that cannot commit only delays the others.

Each run has 48 calls and then their repair, on three default nodes, with two such clusters on four cores. The heap is the most that a full collection left, of 512 MB.

| Calls, partitions | Build | Runs that stopped a node | Heap, MB | Repair, s |
|---|---|---|---|---|
| 21 MB, 8 | The first four changes | 0 of 2 | 342 | 32, 40 |
| | With the bound on jobs and visits | 0 of 6 | 276 | 22 to 45 |
| | All | 1 of 4, before the repair | 305 | 15 to 23 |
| 21 MB, 16 | The first four, and the bound | 2 of 2, one in the repair | 460 | |
| | All but the last | 2 of 4, before the repair | 352 | 17, 19 |
| 12 MB, 16 | All but the last | 1 of 2, before the repair | 490 | 20 |
| | All | 0 of 2 | 202 | 39, 41 |

**Open until [K141](bugs/K141-largest-actions-stop-nodes.md):** live calls of 21 MB can stop a node. In those last cases the JVM threw no error. [The watch](full-heap.md) stopped it, with 150 MB or more free, probably since G1
takes two full collections to find room for an entry in one piece. Regions of 2 and 4 MB did not help: 2 of 6 runs stopped. A first attempt at an action, and appends on their way to a
follower's disk, are still bounded only for each partition.

## Wrong guesses

The first version passed all five programs. Their output, and a run with rows of 11 MB, showed three faults in it.

- The exports no longer killed a node, but 88 of 100 were refused: each page still joined 64 queries, and took seconds. Now all 100 are answered.
- Reading a row's 14 large fields one by one fetched all earlier ones each time, and each slow answer was asked for again after 150 ms. None of eight requests
  ended. The source now adds as much again as was asked for, and large cells are asked for again after 1.2 s. All eight ended in 7.2 s.
- A row larger than a query's budget spent it before the page had an item, which crashed the machine.

## Why the checks missed these

The simulator's values are a few bytes, and a seed lasts about a second, so no byte bound and no age limit was ever reached. The tests of large values measured
entries of the log, and none measured messages or what a read loads. The tests of the HTTP limits had no client that was slow.
`LargeRowsTest` now measures messages, entries and drains with large rows, and runs chains of look-ups past the age limit. `AllowanceTest` and `ApiTest` have slow clients.
`ScanHeapTest` and `LargeBatchTest` weigh the heap itself.
