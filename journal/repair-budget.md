# The repair budget, and the compiler

In 0.3.0 every leader repaired flat out on its serving thread. With 112 partitions, live writes fell to a quarter for a second. A gate on
those threads had made the repair four times as slow. [The second engine](second-engine.md) runs on a pool, so the pool can be what yields.

## The first budget

Every 25 ms, a node compared the slowest request that its leaders answered with what that was before the repair. If it was worse, the
repair's cores shrank by 30%. Otherwise they grew by 15%. The floor was a quarter of a core. Log bytes, merges and flushes all come from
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
showed no gain, as an earlier trial had. We turned it off again, [wrongly](#a-second-look). What remains of that run is its long drill and 15 s more of warm-up, which it
does not tell apart. A drill of 40 rounds is the most promising thing not adopted: it costs each leader about 20 s of CPU, and must first
learn to stop when a real repair starts. What is compiled during a repair is spread wide (collections, lambdas, Netty, the store), so
keeping the repair's own packages from C2 would save about an eighth.

Even with almost no live traffic and a long drill, the repair took 3.0 s. No setting reaches the target. The engine has to do less.

## A second look

Counting compilations and traps in each process showed what the runs above could not tell apart. On [half the night](cost-of-an-action.md), one run each, with a process for each replica:

| | Traps in a leader | Methods optimised meanwhile | C2's CPU in all, s |
|---|---|---|---|
| Eight rounds | 220 to 320 | 370 to 465 | over 14.5 |
| 40 rounds | 140 to 350 | 150 to 320 | 12.0 |
| 40 rounds, no pruning | 7 to 34 | 110 to 240 | 8.6 |
| The same in three processes | 23 to 42 | 210 to 270 | 2.4 |

Pruning matters only once the drill is long enough to have compiled the code, which is why it had shown no gain. Warm, on one thread, code without it was 10 to 20% slower
(31 and 32 µs an action against 27 and 29). `live_cores` did not show that (5.2 against 5.4). On a whole machine the repair took 3.7 s without pruning and 4.3 s with it.
So the drill has 40 rounds, and pruning is off. **The largest gain was the layout**, which we had dismissed: three processes compile about a quarter as much. Our earlier trial
of it had a heap of 1 GB for all its replicas, and eight rounds.

The long drill has a price. In 39 processes it and the compilers took about 20 cores for a minute, and `live` peaked at 97,000 writes/s meanwhile, not over 200,000. So the rounds after the
eighth now wait for a machine that is under 60% busy. We have not measured `live` since. Benchmarks wait for the drill, which would otherwise count as live traffic.

One of the new flags made every JVM refuse the start cache. Only the nodes' logs said so, and it was found in those of a fault run.

### What delays live writes

`night --history 0` in three processes, on a machine of its own, one run each, not checked by the oracle. The budget was held open except where it is named. ‡ is as above.

| Series | | `repair_s` | `extra_cpu_us` | p99 before, during, ms |
|---|---|---|---|---|
| 4 | G1 with a young generation of 256 MB, six workers a node | 3.4 | 238 | 20, 85 |
| 4 | G1 sizing it by itself, with the drill still running ‡ | 5.4 | 252 | 39, 162 |
| 4 | The parallel collector, 300 MB | 3.5 | 259 | 19, 86 |
| 4 | ZGC | 3.7 | 303 | 20, 68 |
| 4 | ZGC, and the pacer's old gap of 10 ms or more in place of 3 | 3.4 | 275 | 20, 77 |
| 4 | ZGC, three workers | 4.2 | 298 | 19, 44 |
| 4 | A process for each replica | 5.2 | 270 | 23, 100 |
| 5 | G1, ten workers | 3.2 | 247 | 20, 106 |
| 5 | With the budget ‡ | 5.1 | 277 | 21, 72 |
| 5 | A front of 3,072 visits, not 1,024 ‡ | 3.9 | 260 | 23, 172 |
| 5 | A young generation of at most 512 MB | 3.3 | 254 | 29, 109 |
| 5 | The JVM's usual inlining | 3.3 | 288 | 18, 121 |
| 5 | Six partitions of `orders`, not four | 2.7 | 231 | 22, 156 |
| 5 | The same with the budget | 3.0 | 221 | 19, 70 |
| 5 | Six partitions, six workers, a front of 2,048, no survivor space and a pause goal of 50 ms | 2.5 | 228 | 22, 103 |

Series 5 ran without the start cache. No setting keeps p99 within twice that before. A collection stops a process for 15 to 35 ms, and a write with a look-up can meet two.
ZGC has no pauses, and p99 still more than doubles with three workers, so the partition's own thread and larger entries do the rest. ZGC costs a fifth more CPU.

G1 seldom beat a pause goal of 20 ms, and shrank its young generation in trying. On the half rig at `--scale 2`, a goal of 50 ms took its threads from 14.9 s of CPU to 4.8.
It paused about a quarter as often, for 30 ms in place of 18. A higher tenuring threshold alone gave 11.3 s, and a p99 of 86 ms beside the higher goal's 95.

**Workers at idle priority** (`afbc6fc7`) should have left live threads every core. Their jobs took three times their CPU time although cores were free, and the slowest
requests took 200 ms, probably behind a preempted worker's lock. Half the night took 3.0 to 3.4 s, where other runs took 2.2 to 3.3. It is removed.

### The budget now

Other damage had been [repaired at the floor](what-bounds-a-repair.md) with cores to spare. The slowest request of a period mostly shows a collection, which fewer cores do not shorten, and the
pacer itself added 10 ms during a repair. Now the budget follows the mean, and tolerates 1.5 times the usual and 6 ms. Its floor is an eighth of the node's cores. Entries go every 4 ms in a repair.
Jobs that switch keys are charged but never paused, since live writes wait for them. In the one clean pair above, it cost an eighth of the time and halved p99.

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
