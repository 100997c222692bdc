# Tests that failed now and then

One such test is enough to refuse a change, so a model ran the suite over and over on an overloaded machine (a load of 55 to 170 on 32 cores), and read many of the tests that use threads, ports or time.

| What ran | Times | Failed |
|---|---|---|
| Each of about 105 classes with threads, ports or processes, by itself | 5 or 6 each | `LogsTest`, once |
| The whole Maven build, on four successive commits | 4 | The other three in the table below, and an expected failure that had been fixed |
| `lab faults`, as CI runs it | 11 | None |
| The demo, and the tutorial | 1 each | None |

| Test | Cause | Change |
|---|---|---|
| `LogsTest` | A fault of the node: [N567](bugs/N567-last-lines-lost-on-a-busy-machine.md) | An exit waits longer for its log. |
| `DamageTest` | It looked for RocksDB's table file at once, but that is written in the background. | It waits for a whole one. |
| `RandomResumesTest` | `PatienceTest` changed a shared kind of effect, whose methods alter it in place. Each passed by itself. | Such tests take their own kind. Classes run in alphabetical order, where the order had been the file system's. |
| `LocaleLintTest` | New code in another module formatted a number by the default locale. It failed every time. | The code was mended. |

The alphabetical order also applies to methods. A fifth build, in that order, failed one test: two of `CommandsTest` inserted the same row. Each now has its own.

**Ports.** Tests found a port free, and bound it later or again after a restart. Another module's test or an outgoing connection could take it meanwhile. No run showed that, but `Ports` now holds each one with a socket that never listens.

**What is still left to chance.** The demo, `lab faults`, `CrashTest` and the property tests draw fresh seeds, and print them. The first two also run on real time, so they can meet an open bug. The simulator's seeds in CI are fixed.
An expected failure should not rest on a seed, since any change to the engine or the simulator gives that seed another history.

`CutOffNodeTest` and `NoReadIsLostTest` later failed once each under load, and no log was kept. Reading the first found a fault: a resume took a node that had uploaded nothing lately for gone at once, though it might only just have been elected. It is now watched like any other.
The second passed at a load of 100. A command used to give up on a node that was slow to answer for 1.5 s, which is the likeliest cause, and now waits. Neither is proven to be what failed.
