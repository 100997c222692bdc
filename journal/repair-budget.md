# The repair budget, and the compiler

In 0.3.0 every leader repaired flat out on its serving thread. With 112 partitions, live writes fell to a quarter for a second. A gate on
those threads had made the repair four times as slow. [The second engine](second-engine.md) runs on a pool, so the pool can be what yields.

## The budget

Every 25 ms, a node compares the slowest request that its leaders answered with what that was before the repair. If it is worse, the
repair's cores shrink by 30%. Otherwise they grow by 15%. The floor is a quarter of a core. Log bytes, merges and flushes all come from
jobs, so one number governs them all.

All runs here are `night --history 0` on a 32-core machine with nothing else on it, and all were right. Each figure is one run. The
three series ran on different machines of one type, so compare within a series only. ‡ marks a run whose host held its CPUs up for over 20 s.

| Series | Tolerated delay | `repair_s` | Live p99 during, ms | Least second |
|---|---|---|---|---|
| 1 | 1.25 × usual + 5 ms | 7.7, 5.4, 8.5 | 79 to 91 | |
| 1 | Any | 5.2 | 96 | |
| 1 | Any, with four workers in place of two, and blob files | 4.5 | 187 | |
| 3 | **1.25 × usual + 10 ms, and at least 30 ms** | 7.7 ‡; 6.0 ‡ with a longer drill | 110; 75 | 0.98; 0.97 |
| 3 | Any (four runs, with the flags below) | 5.4 to 6.0 | 125 to 131 | 0.95 to 0.98 |

The first rule throttled on noise, and did so more once [the pacer](microraft.md) had lowered the usual delay. The second has a floor.
It buys some latency with some time, and comes nowhere near 1.25 times the p99 before. The reason is that **the workers are a sixth of
the load**. In a repair of 5.4 s, they took 25 CPU seconds, the compilers 41, the replicas' threads 30 and the event loops 23, live traffic included.
A job took about twice its CPU time to finish, and the workers of `orders` were busy for under half of the time. The machine is full, and
the budget governs the smaller part of what fills it. A young collection of 25 to 50 ms comes on top.

## The compiler

Each of 39 processes compiles for itself, and a repair runs much that it has not seen. One process alone shows how long that takes.
Milliseconds for a round of [the drill](first-repair.md#the-drill):

| Round | 1 | 4 | 8 | 16 | 30 | 50 |
|---|---|---|---|---|---|---|
| The drill's thread | 2,604 | 561 | 550 | 391 | 414 | 421 |
| The compilers | 3,773 | 736 | 666 | 295 | 74 | 15 |
| The thread, with the quick compiler only | 2,073 | 828 | 665 | 632 | | |

So eight rounds leave most of the compiling undone. We tried to finish it, and to avoid it, with the budget held open but for the last row:

| Series | Change | `repair_s` | C2's CPU, s | Workers' CPU, s |
|---|---|---|---|---|
| 2 | 40 rounds, still running when the repair began | 7.7 ‡ | 31 | 24 |
| 2 | 40 rounds, no pruning of branches that never ran (`PerMethodTrapLimit=0`), three workers | 4.1 | 16 | 25 |
| 2 | The quick compiler only | 5.9 | 0 | 41 |
| 2 | 40 rounds, three workers, blob files, and 1,000 live writes a second in place of 25,000 | 3.0 | 18 | 22 |
| 3 | **Eight rounds, the usual flags** | 5.4 | 35 | 25 |
| 3 | No pruning | 6.0 ‡ | 30 | 29 |
| 3 | No pruning, a young generation of half the size | 5.4 | 28 | 27 |
| 3 | No pruning, compilers at the lowest priority | 5.4 | 31 | 26 |
| 3 | No pruning, 16 rounds | 6.0 ‡ | 25 | 27 |

The 4.1 s made us think that pruning was the cause, since it cut deoptimisations from 1,568 to 250. We made it the default, and series 3
showed no gain, as an earlier trial had. It is off again. What remains of that run is its long drill and 15 s more of warm-up, which it
does not tell apart. A drill of 40 rounds is the most promising thing not adopted: it costs each leader about 20 s of CPU, and must first
learn to stop when a real repair starts. What is compiled during a repair is spread wide (collections, lambdas, Netty, the store), so
keeping the repair's own packages from C2 would save about an eighth.

Even with almost no live traffic and a long drill, the repair took 3.0 s. No setting reaches the target. The engine has to do less.

## Widening the pace sooner

[The pace](ending-under-load.md) narrows above 60% of repeats and widens only below 35%. Applications whose visits repeat for other
reasons stay narrow, and wait for round trips. One run each, side by side on a busy machine, with three partitions a service:

| Narrow above, widen below | `insurer --scale 0.2` | `arena --scale 0.1` | Executions for a chain of 3,000 hops |
|---|---|---|---|
| **60%, 35%** | 18.3 s | 24.6 s, 66,597 executions | 11,771 |
| 75%, 60% | 14.9 s | 22.2 s, 74,332 | 20,344 |
| 60%, 60% | | | 16,181 |
| 60%, 35%, and never narrower than 256 | | 23.3 s, 73,686 | |

The chain pays more than the applications gain, so nothing changed. `arena` was held up by its bound in nearly every narrow window, at any setting.
