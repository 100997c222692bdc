# Making partitions cheap

A service's partition count is fixed, so it can grow only if it starts with many. At eb0069d9 a cluster of 400 partitions mostly never became
ready, and one of 1,000 never did: on six nodes of 2 GB it had elected 270 leaders after a minute, and saved 2 of 1,000 writes. Each node had
1,750 threads. The thread that Raft needs was timing out and retrying other messages.

## Each step

The bottleneck moved six times. These runs shared 11 cores with other work, so they show what failed and not how fast anything is.

| Step | Why | What it did |
|---|---|---|
| One search for a group's leader at a time, with back-off | Every message to an unconfirmed leader asked for a receipt, three times | With alignment limited to 8 peers a round: 952 of 1,000 writes saved, and still not ready in a minute |
| Gossip by node (`Roster`) | Each new leader asked every partition every 50 ms: 4 million questions a round among 2,000 | Under 48 messages in all on four nodes, counted by `RosterTest` |
| Heartbeats by node | Ten requests a second for each group | One request a tick to each peer, counted by `HeartbeatsTest`. With the two above, 1,000 partitions became ready |
| Zeros ahead in proportion to a log | Each log began with 0.5 to 1 MB of zeros, and took 8 MB more after 256 KB | 6,000 new replicas take 809 MB of disk in all. The zeros alone would have been 4.5 GB |
| One pool for stores' tasks, and none kept for a replica | Each replica had a thread that only waited for its end | 1,750 threads a node at 500 replicas; 625 at most with the pool; about 100 at 1,000 replicas with both |
| Clients probe and stream by node | A partition slower than 200 ms probed its three nodes 20 times a second, and each answer looked at every replica | Probes fell from 24% of a node's CPU to 3%. With the next step and with [no alignment at an election](going-back-in-time.md), p99 at 8,000 writes a second fell from 5 s to 0.5 |
| Memory lent by use (`MemoryPool`) | The 25 partitions with the night had 2 MB each for their stores, and 1.5 MB for the repair | Before it the night had not ended after 120 s. It was not measured apart from the last step |
| A linear step in the coordinator | It found the furthest clock again for each directive, and told every partition of every silent one | Those were 48% and 28% of its thread |
| Caches trimmed only when they may have grown | Each drain visited every table | That was 8% of a node's CPU |
| Slower ticks and syncs on a crowded node | 100,000 ticks and 1,500 syncs a second, by arithmetic | Not measured by itself |
| A brief has only its partition's cut | A revocation with a range has a clock value for each partition, and each got them all as JSON, ten times a second | See below |

## On 32 cores that ran nothing else

`lab bench wide --no-references`, with 25 to 40 s of warm-up. Every run that ended was right.

| | `ready_s` | `idle_cores` | `tiny_repair_s` | `blocked_s` | `repair_s` |
|---|---|---|---|---|---|
| Before the last step, one run | 42, with 20 for the start cache | 3.5, not waiting for the drill | 1.95 | 5.5 | 12.1 |
| After it, one run | 24.9 | 1.29 | 0.30 | 0.82 | 9.3 |

In that run live writes took 17 cores, against 5.5 on 12 partitions, since nearly each has a log entry to itself. Their p99 was 315 ms, and 1.5 s during the repair,
in one second of which none was acknowledged. A run that was stopped by a time limit during its check printed missing mails, probably since its receivers' logs were being deleted.

The plain night is as it was: 4.4 s (4.1 to 4.9) against eb0069d9's 4.6 (4.4 to 5.8), in three alternating runs. That includes other work on the engine.

An idle node's CPU goes to its machines' ticks and reports (30%), to parking and waking replica threads (about 23%), to Raft's ticks and heartbeats (20%), and to
socket writes (7%). Reports still leave one at a time, two a second from each partition. Sending them by node, and letting idle machines go without ticks, is the next step.

## Sleep

| Option (argued) | |
|---|---|
| A group agrees to stop its timers, and a node's liveness wakes it | It needs a wake-up for each way that a replica can stop while its node lives, and a missed one is an outage without end |
| Slower heartbeats while idle | A frozen leader is then replaced later |
| Timers run on, and one request carries each idle group's term and last index | Chosen. Failover is as it was, and a follower that differs in anything gets an ordinary heartbeat |

So a sleeping replica is not free: it is visited ten times a second. These heartbeats confirm no read.

## Not built, and wrong guesses

- **A thread for Raft alone.** With receipts bounded, the links' thread took 6 to 10% of a node's CPU, and most of that was Raft's own.
- **Files.** A replica still has 11 open, mostly its own RocksDB's. One database for the node would end that, and also whole-folder moves and snapshots.
- **The start** still takes up to 700 threads for a moment, since each replica syncs its own first files.
- **A built-in default of 16 partitions.** A node with an empty disk, or a command on another machine, could not tell an old cluster from a new one.
  So the default is a setting of the file, which the production example has.
- Tiny repairs looked fine in a rig that revoked all of an agent's history. Only a revocation with a range has cuts.
- **Still quadratic:** every partition stores each such revocation whole, about 10 bytes for each partition, so that it can pass it on.
  A process keeps one decoded copy.
