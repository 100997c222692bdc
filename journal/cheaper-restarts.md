# What a restart costs

On the fleet with a kill each second, restarted JVMs take 4 to 10 of 32 cores, and cold leaders publish slowly. Nobody had profiled a start.

## The profile

One node of 256 MB with one replica, the start cache and only the quick compiler, as in the fleet. The cluster had ten services. The machine was crowded, so these are CPU times: about 2.5 s until it is ready.

| Where | CPU, s | Of that |
|---|---|---|
| The main thread | 1.2 | By samples: a quarter before `main`, a fifth the cluster file's YAML, a fifth loading and metering the jar, a twelfth the HTTP server, of which half was reading the OpenAPI file |
| The compiler | 0.9 | 0.3 is methods that the cache's profiles name |
| Opening the log and the store | 0.1 | |
| Links, warm-up of codecs, the rest | 0.3 | It asks every node once whether its group was resumed |
| Replaying a log of about 30 MB, afterwards | 0.7 | From a kill against a planned stop, one of each. It was 1.2 s until it had caught up |
| The drill | 0 | It did not run, since the machine was busy |

**The profile is flat, and no change here makes a start much cheaper in CPU.** Of 12,000 classes all but 700 come from the cache. What is left is the interpreter running each library's set-up once, and the compiler behind it.

| Tried, one run each | CPU, s | |
|---|---|---|
| As it is | 2.6 | |
| Without replaying the profiles | 2.2 | Not kept. [Earlier runs](writes-through-kills.md) paid that back in the first repair |
| Without huge pages | 2.35 | Not kept. They save more in a long run |
| No compiler | 3.5 | |

| Not built (argued) | Why not |
|---|---|
| Snapshots more often, for a shorter replay | A replica that restarts can send only entries after its snapshot. Followers and the backup would need whole snapshots more often |
| Set libraries up on several threads | At most a tenth of the wall time, and no CPU |
| Initialise the engine's classes at the start, so that the profiles compile them | It adds CPU to every restart. Only the fleet could show whether it pays |

## What changed

| Found | Change |
|---|---|
| **Two of a group's three nodes took all the kills.** A busy leader spares the same follower, which then lacks the last entries and cannot win. So the node that had just restarted led again, while the warm one never did | Nodes tell each other when they started. The one that has run longest stands first, and is not spared in favour of one that is 10 s younger. The test in `MoveSimulationTest` failed with the first half alone |
| A group that restarted whole waited 0.8 s before anybody stood, and replay begins only after the election | A new replica stands after 0.2 s |
| Its first leaders then stood back, one after another, since each node was still asking what had been deployed. That looked at its answers only every 200 ms | The answer counts at once, and a leader waits up to 0.5 s for it |
| The OpenAPI file was parsed at each start, and the log's and the watchdogs' classes were not in the cache | The first query reads it, and the rehearsal loads them |

**None of these was timed against the old build, or on the fleet.** With all but the sparing, a group that was killed whole acknowledged nothing for 2.7 and 2.9 s, on eight crowded cores.

## A second look

### The roofline

`night --shape fleet --kill-every 1` on 32 cores, at 116c72ac4, by each thread's time on a core and in the queue:

| | Cores |
|---|---|
| Live writes, and merging the repair: the old nodes' replica, link and HTTP threads | 11 |
| Restarted nodes. Their compilers take 2, and their main threads 1.5 | 6.5 |
| The repair's jobs, and compiling their code | 3.5 |
| The load generator, status, upkeep and collections | 4 |
| Idle | 3.5 |

Threads wait about three times as long as they run, so any one gets 0.3 of a core. A start is 1.1 s of work on one thread, and so took 4 s.
A repair needs each service for up to three visits: to draft, to come to rest and to switch. One is always down. With `R` from a kill until that service reports again, the repair takes about `max(drafting, R) + R + publishing + R/2`.
Drafting takes 8 s and publishing 3 on this machine. So 15 s needs an `R` under 2.7 s, and it was about 5.

A restarted follower used 3.7 s of CPU in its first 12 s, and one that came to lead 10.3. Of those, 1.3 and 2.8 were the compiler, on 6,000 and 12,000 methods. Only compiled code in the start cache would remove that, and JDK 25 has none.

### What was tried

A follower of the fleet's 50 services with an empty log, on a busy machine. Medians of three or five starts, in turns. "Starved" is on four cores beside ten busy loops.

| | CPU, s | Ready when starved, s | |
|---|---|---|---|
| As it was | 2.35 | 4.3 | |
| Libraries set up on other threads (`HeadStart`), handlers share one check for constants, native reflection | 2.37 | 3.4 | Kept. The first scan for a service provider opens all 160 jars, which took 50 ms |
| Native reflection by itself | 2.10, from 2.33 | | Kept where only the quick compiler runs. Method handles generate a class for each constructor that JSON binds |
| And three compiler threads | 2.26 | 3.5 | Kept there for new leaders, whose one thread had a queue for 8 s. A first round of the drill on one core took 4.7 s of CPU, from 5.0 |
| Without replaying the cache's profiles | 1.95 | 3.0 | Not kept. That first round then took 5.3 s, and the second 1.8 against 1.6 |
| A cache with no profiles of start-up code | 2.14, from 2.13 | | No gain |
| Less inlining, higher thresholds, no compiling of start-up code, a cache that is not relocated | Within a tenth | | Each moves time from the compiler to the interpreter, or shows nothing |

**A start is not cheaper, only shorter.** These were found by reading or in profiles, and none was timed by itself:

| Found | Change |
|---|---|
| At `nice 8` a repair's jobs waited twenty times as long as they ran | Where nodes share cores they keep the usual priority. With other work, the fleet went from 34 to 47 s to 21 to 29 s. Its least second went from 0.39 to 0.63 down to 0.39 to 0.50, which may be this change's doing |
| A replica asked every neighbour that had heard of its group, and could not stand until all had answered | It asks only those with a replica, once its own node knows that the group has run |
| A new coordinator dialled all nodes at once, on the thread that its reports arrive on | Its first poll waits a second, if its predecessor had just polled |
| A new leader's first read of old history linked zstd, in 0.1 s of CPU | The warm-up does that, during the election |
| A cold leader's backlog left a sealed repair a quarter of its thread, while writes waited everywhere | It gets half |
| The cache's key had the count of blocks in `ls -l`, which ext4 changes when it writes a copy back. The next restart then waited for a new rehearsal | The key has only each jar's inode, size and time |

In virtual time the larger gains were in [when the seal comes](nobody-up-together.md#counting-each-absence). The real fleet did not show them.

### On the fleet

`night --shape fleet --kill-every 1 --history 0 --no-references --warm-up 20`, on 32 cores. Each pair of builds ran in turns, on a machine of its own. All runs were right, and no write was unserved.

| Commit | `repair_s` | Longest refusal, s | p99 with a majority, s | Least second | Ready after, median s |
|---|---|---|---|---|---|
| dcf8b2643 | 33.7; 46.6; 39.7 | 8.5; 14.2; 22.8 | 2.3; 2.7; 4.0 | 0.39; 0.58; 0.63 | |
| 116c72ac4: reports by node, pacing, jobs' priority | 27.1; 29.1; 21.2 | 12.2; 12.1; 8.4 | 1.8; 3.7; 3.0 | 0.50; 0.39; 0.46 | 4.0 |
| 44460707 | 25.8; 101.2; 84.2 | 6.5; 17.8; 13.2 | 1.8; 2.5; 3.1 | 0.57; 0.76; 0.75 | |
| dc92c751e: all of the above | 25.1; 25.3; 27.5 | 14.9; 10.8; 12.1 | 3.1; 2.0; 2.6 | 0.50; 0.50; 0.59 | 3.6; 3.1; 3.3 |
| Target | 15 | 5 | 0.7 | 0.8 | |

**All four targets are missed, and the least second is worse than at 44460707.** The shorter start shows. The repair is no quicker than at 116c72ac4.

**A wrong guess.** From the rig we took the three turns for what held the seal up. In these runs it came at 13 to 18 s, as before, and until then partitions were still drafting or had messages to take: a chain of calls met one restarting service after another.
Coming to rest took 2 to 7 s. Switching took 5 to 8, most of it for the last tenth, on `orders` leaders that were killed again and again.

Next: trace the worst second with the jobs at either priority; time a cold leader's switching by itself; and cut the 11 cores of live writes, which sets every thread's share.

### Not built

| | Argued gain | Why not |
|---|---|---|
| Replay what is provably committed before the election | 0.5 s of `R` | The wait that it overlaps was mostly for the neighbours' answers |
| Checkpoints of the store between snapshots | 1 to 2 s of `R` | All 153 nodes would pay about as much CPU as the restarts save |
| A spare process that is already set up | 2.5 s of `R` | Twice the processes, and the same CPU |
| `status` on an event loop of its own | Up to 2 s in what an operator sees | After each failover of the coordinator, `repair show` went unanswered for 2 to 3 s. We suspect the benchmark's `status` on the same cold node, which asks 153 others. Not traced |
