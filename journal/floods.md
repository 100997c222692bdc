# One agent's flood

A runaway agent is this product's ordinary case. At eb0069d9, one principal that sent 142,000 writes a second raised the others' median from 22 to 830 ms, and its own block took 3.7 s.
Nothing was refused: each partition had one queue of 16,384 commands, first come first served, and the default rate limit allowed it.

## The options

| Option | |
|---|---|
| A lower fixed limit | No figure suits both an import on a large machine and a slow handler on a small one. Not built |
| Refusing by time in the queue | Everybody still waits that long, and a lone import is refused for nothing. Not built |
| Turns by principal (`FairQueue`) | Built. They are measured in time, so a few slow handlers count like many quick ones. But they share out only a partition's thread. A flood over all partitions still fills the cores, the log and the young generation |
| A fixed share for whoever has a backlog | A firm's main application has one after each failover, and would never catch up. Not built |
| A limit that follows the others' latency (`FloodControl`) | Built, with the floor below |

Late writes do not show whose fault they are: a repair makes them late too. So a principal is a suspect only at four times **its own** usual use, and is never held below that.
A floor by the node's usual use was the first idea. It would either throttle an application that is nearly all of that use, or let a flood have several times everybody else's.

The limit falls by 30% after a tenth of a second in which over 2% of the others' writes were late, and otherwise rises by 3%. So about one period in thirteen is a bad one. Those figures are reasoned, not tuned.

Time is charged by sampling: each half millisecond goes to whoever completes it. That finds a flood inside batches that mix thousands of principals, with no table look-up for each command.
Such batches keep their order, except for a throttled principal's lines. A throttled request is refused from the head of its queue, after 250 ms. Refused at once, a client that repeats at once would move the flood to the I/O threads.

A slow node needed nothing new: [its leaders already leave](topology.md#balance).

## Runs

In [the first set of runs on latency](live-latency.md#the-runs), the flood of `noisy` followed the repair, and was measured from 4 to 8 s. One unchecked run each:

| | The others' p99, ms: quiet, flooded | The flood's writes a second |
|---|---|---|
| The old gaps | 20, 21 | 68,000 |
| A gap of 1 ms | 10, 16 | 83,000 |
| With Shenandoah | 9, 19 | 23,000 |
| With ZGC | 9, 23 | 70,000 |

Turns were not timed without the throttle. In a profile they took 3.5% of the time that a leader spent on commands.

A flood of calls is still open. They wait at their receiver in one queue, where somebody else's once ran 12 s late, and their time is charged to nobody.
