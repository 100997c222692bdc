# A first repair on cold code, and the collector's pauses

The night took 10.5 s, and live p99 during it was 354 ms. Each thread's CPU time from `/proc` showed that the engine was the smaller part.
Over the repair, the optimising compilers (C2) of 39 processes took 9.0 cores, and all replicas' threads 4.4. Young collections took
30 to 50 ms before the repair and 100 to 370 ms in it, which was the p99.

## How it was measured

Whole runs were too noisy to compare flags, so one run gave **different flags to sibling partitions**, and compared their threads' CPU
time and their pauses. Other work shared that machine, so pauses there are long and only siblings compare. Whole runs were then timed
on a second machine. Each figure is one run unless a range is given.

## The compiler

CPU milliseconds for a round of the drill (below) in one process, the six side by side:

| Flags | First round | Round 24 | C2's CPU |
|---|---|---|---|
| Default inlining | 1,742 | 327 | 10.2 s |
| `FreqInlineSize=150`, `InlineSmallCode=1000` | 1,749 | 293 | 7.6 s |
| **`MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=800`** | 1,683 | 298 | 5.8 s |
| The same with no speculation (`PerMethodTrapLimit=0`) | 1,717 | 351 | 6.4 s |
| Default inlining with no speculation | 1,814 | 322 | 11.7 s |
| The quick compiler only | 1,285 | 513 | 0 |

In a cluster, less inlining cut a leader's C2 time from 13.0 to 4.9 s before the repair and from 8.5 to 2.6 s in it, and its replica's
thread was no slower. We had expected that never speculating would pay, by sparing live code its deoptimisation when a repair
starts. It showed no gain.

## The drill

A leader runs a made-up repair once, on throwaway stores, while the machine has cores to spare. Every node does this, and the
benchmark has no part in it. `night --history 0`, alternating, three runs each:

| | `repair_s` | Live p99 during | p99 in the first second |
|---|---|---|---|
| Without (`ab45c0b`) | 9.7 (9.6 to 10.8) | 133 to 185 ms | 270 to 330 ms |
| With (`4cc2995`) | 6.9 (6.7 to 8.6) | 67 to 82 ms | 69 to 100 ms |

It costs each leader about 10 s of CPU, once. A node that is asked to repair within seconds of taking the lead, or on a machine that has
been over 90% busy ever since, gets the first row. The service's own handlers, the connectors and followers' flushes stay cold: C2 still
takes about 1.2 s in each leader during the night.

The first version ended when a round gave the compiler little to do. Live traffic gave it work too, so in the fleet the drill was
still running, on 3 cores, when the repair began. It now runs eight rounds, or one where there is only the quick compiler.

**A fault run found a bug in it.** A drill had been stuck since its scratch stores met a disk error, and a planned stop waited for it before
handing over. The node was killed without its final snapshot, and the check found that replica behind. A stop now closes the replicas first,
and gives the drill a second. Where it was stuck is not known.

Not built: compiling from the start cache's profiles without running anything. Call sites that have never run stay unlinked.

## The collector

Leaders of `orders` in one run, all with caches of 2,048 entries but the first, which is from the run before:

| | Mean pause before, ms | In the repair | Collector's CPU in it | Replica thread's CPU |
|---|---|---|---|---|
| Parallel, young 600 MB, caches of 32,768 | 51 | 227 | | |
| Parallel, young 600 MB, tenuring at 1, heap touched at start | 11 | 92 | 0.5 s | 6.0 s |
| Parallel, young 128 MB, tenuring at 1 | 20 | 81 | 2.4 s | 5.8 s |
| G1, young 128 MB, tenuring at 1 | 15 | 105 | 2.1 s | 5.9 s |
| Generational Shenandoah | 0 | 1 | 2.8 s | 7.9 s |

Shenandoah removes the pauses and makes the one thread that bounds a repair a third slower. We kept Parallel, with a young generation of
256 MB. G1 with the same sizes took 7.6 s on the second machine, with a p99 of 88 ms. Three causes were removed in place of changing collector:

- **Decoded caches.** 70 MB of small objects survived each collection. The store caches bytes below them, so they are now a sixteenth of the size.
- **First touches.** Half of a pause was page faults, at 2 to 3 s a gigabyte on a virtual machine that returns free memory to its host.
  `AlwaysPreTouch` would add that to a restart, so a leader faults its heap in at idle. Pauses before a repair fell from 16 to 7 ms.
- **The stores' buffers.** Each write promoted about 470 bytes, so a busy leader had a full collection of 130 ms every 35 s. Among ten
  leaders that is one in most five-second steps of `live`. The buffers are now used again. The busiest leader promotes 2.3 MB a
  collection where it promoted 7.3, and 8.5 million writes caused no full collection.

## More partitions

With a cheaper JVM, twice the partitions of `orders` and three each of `billing` and `carrier` (57 processes) might have paid. On the second machine:

| Layout and flags | `repair_s` | p99 during, ms | CPU taken by the host, s |
|---|---|---|---|
| 39 processes | 6.7 | 77 | 2 |
| 57 | 8.0 | 537 | 302, over two runs |
| 57, G1 | 7.1 | 557 | 41, over two runs |
| 57, lower thresholds for C2 | 7.3 | 188 | 84 |
| 57, compiler threads at nice 10 | 6.2 | 194 | 2 |
| 57, the quick compiler only | 7.4 | 169 | 3 |

Each group costs its entries, whatever its load, and 57 processes seem to leave that machine no core to spare. The layout is unchanged.

## The fleet

Its 51 groups take 23 cores before any repair, 11 of them on event loops, at 240 µs a wake-up. Each region had different flags in one run.
CPU seconds of its 15 processes in 12 s of live traffic:

| | Event loops | Replicas | Compilers | Collector |
|---|---|---|---|---|
| As it was (two regions) | 8.7, 7.5 | 3.6, 3.1 | 1.6, 1.5 | 0.9, 0.8 |
| **Huge pages** | 6.7 | 2.9 | 1.4 | 0.8 |
| and C2 | 6.0 | 2.3 | 13.4 | 1.0 |
| and more inlining in C1 | 6.5 | 2.8 | 3.1 | 1.1 |
| and G1 | 6.9 | 3.0 | 1.5 | 1.5 |
| and Shenandoah | 7.3 | 3.1 | 1.7 | 6.0 |

Groups also yield for longer now, up to 40 ms, and in a repair too. One pair of runs gave 15.9 s before and 12.0 s after, with p99 before the repair of 107 and 63 ms.
The host took four times as much CPU from the first, so **that proves little**, and the change rests on reasoning. The night on 39 processes did not move.
With all of this, and other changes to the engine, the fleet took 5.5 s on the first machine, where it had taken 8.7 s before huge pages.
The profile is flat. By it, links written by the calling thread, without Vert.x, would save about 14%, and a quicker first check of tokens 6%. Neither is built.
