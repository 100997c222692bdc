# Quick failover without jumpy elections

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
