# Quick failover without jumpy elections

The scheme has outlived the library: see [MicroRaft](microraft.md). Silence now counts after 0.8 s.

Writes must resume within a second of a leader's death, on a machine where 150 processes compete for the cores. With
JRaft's one fixed timeout of 1 s, a spike measured a gap of 1.9 s: its timer is periodic, so it notices after one to two
timeouts. A timeout short enough for the target would be shorter than the pauses of a loaded JVM.

A dead process and a slow one look different, though: the kernel closes a dead one's sockets. So followers are patient
(3 s) while they hear from a leader, and turn eager when its connection closes, or after a second of silence. Silence is
counted in the follower's own ticks, so that its own pause accuses nobody. Eagerness starts only pre-votes, which a
majority must share. Members take turns 80 ms apart, and one that still has much to apply goes last.

Gaps between acknowledgements, at 200 requests/s through a fourth process, with `ReplicaBenchmark` on a shared machine:

| | kill -9, ms | Planned stop, ms |
|---|---|---|
| First version (load 19) | 197, 248, **1,279**, 282, 239 | 155, 177, 166, 160, 184 |
| With the two changes below (load 40 to 70; C1 only, two processors a JVM) | 118, 137, 94, 102, 98, 126 | 66, 96, 94, 78, 92, 86 |

The 1,279 ms fits a split vote between cold JVMs, which waits out a whole round of 1 s. Shortening the round would leave
a slow disk unable to finish any election. Instead, a candidate that hears a rival in its own term stands again after
50 ms if it has the better log, or the lower name. The second change builds the JSON codecs and loads the machine's
classes at start-up, since a follower had never run either. The JVM flags changed too, so the two rows do not isolate
the effect.

One run with 150 processes, at a load of 185 on 32 cores, had no election in its ten measured seconds. In the warm-up
before that, terms rose by 13, partly from leaders moving to their preferred nodes. After a kill, the logs show a new
leader in 170 ms, but the benchmark's single overloaded driver saw gaps of 2.7 and 2.9 s (1.4 and 1.9 s for planned stops).
That run says nothing about latency.

## With the real engine

`lab bench failover` showed that the election was the small part. Leadership returns to a restarted node after five
seconds, and that hand-back, to a JVM that has never run a handler, was the longest outage of all. Longest silence of the
partition at 25,000 writes a second, in milliseconds, on a machine that was doing other work:

| | Load | Planned stop | Hand-back |
|---|---|---|---|
| As it was, two runs | 15 to 37 | 130 to 188 | 222 to 653 |
| Feeding the machine for at most 10 ms | 66 to 82 | 141 to 240 | 115 to 808, mostly near 280 |
| Look-ups finish during a handover | 91 to 116 | 120 to 565 | 274 to 1,244 |
| The same, later | 71 to 99 | 63, 127 | 200 to 369 |
| A follower practises first (the next minute) | 58 to 71 | 26, 67 | 99 to 147 |

The third row is mostly noise: its p99 before any fault was 47 ms, against 26 in the last two. Time stamps in the cold leader showed
that the election took 25 to 45 ms, and that it then ran 2,126 requests, for 330 ms, before its first drain. The old leader, for
its part, shut out messages when it began to hand over, so a request that waited for a look-up held it for the whole 100 ms.

Warming up on made-up data would not compile the service's own handlers, and old requests would mostly be rejected. A follower,
though, holds exactly the state that the leader saw just before it applies a batch. So it runs that batch's requests on a
machine that it throws away, for up to two seconds of CPU. Only a group's first node does, since doing it everywhere would
triple the cost of starting a cluster. A first failover to any other node is still cold: 209 to 558 ms. HTTP and tokens are not warmed.
