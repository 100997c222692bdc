# JVM flags and the layout of partitions

The flags have since changed: see [a first repair](first-repair.md).

## The problem

In one process the engine repaired an action in 65 to 110 µs, and inside a node in 200 to 400. Each
leader's one optimising compiler thread was saturated while half the cores were idle. An operator's
first repair always runs on code that the JIT has not seen, so warming it up would have been cheating.
`orders` also held 61% of the closure on four threads.

## What was measured

`lab bench night --history 0`: 39 processes with 1 GB heaps, 25,000 live writes a second, about 354,000
actions repaired, on a 32-core virtual machine. **Each figure is one run.** The host took CPU away
at times; "stolen" is the average number of cores lost. Only the run marked ✓ went on to its check.
"Parallel" is ParallelGC on four threads with a fixed young generation of 600 MB and huge pages.

| Commit | Collector | Compiler | Partitions of `orders` | Stolen | `repair_s` |
|---|---|---|---|---|---|
| 3dd61a2 | G1 | default | 4 | 1.3 | 21.6 |
| 3dd61a2 | Parallel | four compiler threads | 4 | 2.8 | 24.3 |
| 3dd61a2 | Parallel | four compiler threads | 8 | 4.6 | 27.6 |
| 3dd61a2 | Parallel | quick compiler only | 4 | 2.4 | 13.1 |
| 3dd61a2 | Parallel | quick compiler only | 8, and 3 of `carrier` | 3.6 | 12.6 |
| 1f024b2 | G1 | quick compiler only | 4 | 0 | 17.0 |
| 1f024b2 | Parallel | quick compiler only | 4 | 0.2 | 13.3 ✓ |
| 1f024b2 | Parallel | `Tier3DelayOn=1`, `Tier3DelayOff=0` | 4 | 0.1 | 12.2 |

`lab bench live`, the highest rate at a p99 of 50 ms:

| Commit | Collector | Compiler | Stolen | Writes a second |
|---|---|---|---|---|
| 74aa738 | G1 | default | 0 | 161,718 ✓ |
| 9537666 | G1 | default | 2.0 | 65,625, with pauses of up to 144 ms |
| 1f024b2 | Parallel | quick compiler only | 0.1 | 96,875, after a failed first step at 100,000 that ended the climb |
| 1f024b2 | Parallel | default | 0.1 | 215,625 |

`lab bench night --shape fleet --history 0`, 153 processes with SerialGC, both runs right:

| Commit | Compiler | Kills | Stolen | p99 before | `repair_s` |
|---|---|---|---|---|---|
| 74aa738 | default | none | 0.4 | 4.9 s | 46.9 |
| 9537666 | quick compiler only | 32, and 9 whole services | 3.6 | 1.3 s | 46.9 |

## Wrong guesses

- **More compiler threads.** They did not help. The cost seems to be the profiling code that a method
  runs while it waits, and the compiling itself, which every process repeats.
- **More partitions.** Each is three more JVMs that must compile the same code. Twice as many for
  `orders` was slower with the optimising compiler, and no different without it.
- **A longer warm-up.** It did nothing clear for the repair (21.6 s, against 23.2 s at a96a0d4),
  whose code live traffic does not run.

## The choice

Nodes keep the optimising compiler, but do not profile while it has a queue. That matched the quick
compiler on a first repair, and leaves a long-running node free to reach its peak. A host with more
than two nodes a core uses the quick compiler alone. A node with one replica and at most 1 GB of heap
uses ParallelGC; others keep G1, since a full collection of a large heap would cost a leader its lease.
The layout is unchanged.

Not measured: `live` with the delayed profiling, the fleet with it, ZGC, the load generator's own
collector, and ParallelGC apart from huge pages. The `live` rows differ in commit as well as in flags.
