# A node whose heap has been full

## The problem

A run that went out of memory left nodes up and groups without a leader. A replica's thread reopens after an `OutOfMemoryError`, and
an uncaught one halts the node. But the error goes to whichever thread allocates next, and many swallow it. A task of
`scheduleWithFixedDelay` that throws is never run again, and nothing is logged. Raft's timers and the node's upkeep were such tasks,
so one error there ended all elections on that node. A future keeps the error, and Vert.x logs it and goes on.

To see it, an agent filled the heaps of three idle nodes for 4 s and let go. That was done three times, with 192 and 512 MB:

| 26 s later, of nine nodes | Exited, and said why | Exited in silence | Up and not ready | Up and ready |
|---|---|---|---|---|
| Before | 1 | 1 | 1 | 6 |
| Now | 9 | 0 | 0 | 0 |

"Ready" proves little, since a node without its timers follows a leader as before.

## Options

| Option | |
|---|---|
| Catch the error wherever it is swallowed | Not enough: every future and library is such a place. It is done for repeating tasks (`Chores`), which also meet errors that are not the heap's. |
| `-XX:+ExitOnOutOfMemoryError` | One `new byte[n]` in a handler would stop the leader, and the client's retries the other nodes. Today that fails only the action. |
| Stop if a soft reference has been cleared | The JVM clears them all before it throws, so no error goes unseen. But that huge allocation clears them too, and so does age. |
| The same, if the old generation was also over 90% full after a collection | Chosen (`HeapWatch`). Only then can a small allocation have failed. A large one fails in code that expects it. |

That alone stopped healthy nodes. Under a plan of a million actions, G1 in 512 MB falls behind and makes a full collection, from 511 MB down to
about 180. With no room just before, that clears soft references too. It stopped a majority of three nodes in each of four runs, and looked like a plan that
needs too much memory. So a node goes on if there was just one full collection and it left room. The same load then came through five of them.

A heap that is nearly full may throw nothing, and collect for ever. So the node also stops after 10 s of which over 80% went to
collecting, with the old generation that full. The first rule for that [often missed it](bugs/heap-watch-starts-again.md).

## What it costs

A node that might have come through now restarts, which takes a supervisor: `unpick up` has none. A load that fills every node's heap stops them all.
A handler may allocate 128 MB, so on a node with little more than that, it can. `FullHeapTest` runs each case on a real process.

The watch still stopped nodes that had 150 MB free, since G1 may take several full collections to place one large array. A node now goes on if every
full collection so far has left room. With 48 live calls of 21 MB in 8 partitions, 0 of 6 runs then stopped a node, against 1 of 4. With 16 partitions, 1 of 6 still did.
