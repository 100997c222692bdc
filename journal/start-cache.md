# Starting a node quickly

A node should be back within 3 s of a crash, and a fleet starts 150 of them at once. Without help a JVM spends about
7 s of CPU loading and linking Vert.x, Netty, JRaft, RocksDB and Jackson before it answers.

JDK 25 can keep loaded classes and method profiles from a training run. The options were where that run comes from:

| Option | |
|---|---|
| Ship the cache | It fits only the exact JDK build that made it. Not built. |
| Train on the first real node | The cache is written at a clean exit, which a crashed node never has, and it would have seen no repair. Not built. |
| A rehearsal on first start | Three throwaway nodes in one process take 20,000 writes and repair them. Chosen. |

Killed with -9 and started again, four times each, alternately. The node had seven groups and little data, and the
32-core machine was overloaded (load 100 to 170), so trust the ratio more than the times.

| | Ready after | CPU by then | Anonymous memory |
|---|---|---|---|
| With the cache | 2.3 to 3.2 s | 3.3 to 4.4 s | 150 to 165 MB |
| Without (`UNPICK_START_CACHE=off`) | 4.3 to 5.1 s | 6.6 to 7.3 s | 210 to 230 MB |

The rehearsal took about 20 s there, once for each build, and the cache is 77 MB. Commands use it too. What the profiles
do for a first repair has not been measured apart from this.

## Building on first use

`mvn package` spends most of its time in Error Prone, in a forked compiler for each module. The launcher builds with a
profile that leaves out the checks and tests, which took 6 s against more than a minute. It writes to `target/quick`:
sharing `target/classes` would let a later `mvn verify` take unchecked classes as up to date.
