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
