# Live writes through kills

In `lab bench night --shape fleet --kill-every 1`, writes whose groups kept their majority had a p99 of 3.5 s (3.2 to 7.6) at eb0069d9. In some seconds none was
acknowledged, and the repair took 39 s (26 to 52). The targets are 500 ms, a least second of 0.8, and 13 s. **All three are still missed.**

## Where the seconds went

A build with time stamps wrote down every write, kill, election and collection. Of the writes with a majority, 19% took over 500 ms. Nearly three
quarters of those went to groups that had lost no node just then.

| Suspect | Found |
|---|---|
| Elections | 0.12 to 0.25 s for a partition. Not the cause |
| A new leader asking who is revoked | 0.1 to 0.5 s, on cold code |
| Cold code | Opening the machine took up to 0.9 s. The first answer came after 0.6 to 2.4 s, and the backlog was gone after up to 7 s. A follower had never run a handler, a repair or a token check |
| Collections | 114 full ones in 35 s, of up to 0.6 s. In a smaller run, every one was for the code cache: the quick compiler's is 48 MB, and 15% of that starts a collection |
| Restarts | Two a second, at 3 s of CPU each: 4 to 7 cores. Live writes take 16, so with the repair the machine is full |
| Lanes | A client keeps 64 batches open to a partition. One write in eleven looks up a tariff, so while that one partition is down, every lane fills and stops. A test shows it |
| Look-ups | Each waiting one was sent again every 150 ms. After 4 s that is about 30,000 a second at a cold leader, by arithmetic |

## What changed

All runs had 32 cores to themselves, `--history 0 --no-references`, and **each row is one run**. The sets ran on different machines. ‡ marks a run whose host held its CPUs up for over 50 s.
✓ marks one that the oracle checked, and found right.

| Set | Build | Over 500 ms | p99, ms | Least second | `repair_s` |
|---|---|---|---|---|---|
| 1 | Before ✓ | 19.3% | 4,686 | 0.22 | 34.9 |
| 1 | Batches that the leader has passed over leave the lane's window ✓ ‡ | 26.3% | 4,194 | 0 | 39.0 |
| 2 | And the next four below | 4.2% | 1,794 | 0.53 | 40.3 |
| 2 | The same, with workers, stores and starting threads at nice 8, and a repair's floor of one core. Not kept | 6.1% | 1,753 | 0.54 | 23.3 |
| 3 | Set 2's first, cheaper restarts, and a stricter budget (not kept) ‡ | 12.7% | 3,949 | 0.30 | 43.9 |
| 3 | The same ‡ | 11.2% | 2,179 | 0.10 | 43.9 |

**One run at `e6b1e9fd`, which also publishes during outages, had not ended when it was stopped after 100 s.** It had published 75,339 of 311,008 actions. That is not traced.

A run takes four minutes, so most changes were not timed apart. Each has only the evidence in its row.

| Change | By itself |
|---|---|
| A code cache of 240 MB, collected at half | 114 full collections became none |
| Followers do the drill's first round, and read made-up requests. The drill changes leaders in mid-repair | A group's first new leader opened in 0.02 to 0.18 s, answered after 0.4 to 0.9 s, and had caught up after 0.4 to 1.3 s. The fleet's drills now take 45 s or more |
| One look-up at a time probes a silent partition (`FetchLosses`) | Not measured |
| While requests wait, feeding gets three times as long as the last slice and drain took | Not measured |
| The start cache covers jars, connectors and reopening. Unchanged jars load once | The second load was a tenth of the main thread in a profile. A restarted node was ready after 3.2 s, as before, on a slower host |
| The lanes | Nothing that set 1 could show |

## The standing targets

One machine of 32 cores, three processes, one run of each, and all were right.

| | eb0069d9 | Now |
|---|---|---|
| `failover --history 0 --warm-up 15`: the gap after each of three kills | | 157, 109 and 87 ms |
| `live --rate 100000 --warm-up 30`: `peak_rate` | 196,875 | **159,375** |

Near the peak the nodes took about three cores more, whatever the rate. That fits three drills that were still running: with the quick compiler, the 21st round took 2.9 s of CPU, against 0.9 s at eb0069d9.
Changing leaders in each round was 0.7 s of that, and most of the rest grew with the rounds before. The drill now changes leaders once, and takes new stores every six rounds. One more run, with no old one beside it, then gave 178,125.

## What was left

In set 3 the slow writes came from three kinds of episode, none of them over 0.8% of the writes:

- **A service that restarts whole.** Its leader is three seconds old, has four seconds of backlog and a repair, and takes 4 to 11 s to catch up.
- **A second kill in one group.** The successor restarted some seconds ago, and the full machine has not let it drill.
- **The ten `orders` leaders for the repair's first ten seconds,** with no kill. A tenth of that time is young collections in 256 MB.

All are a cold or small JVM on a full machine. Any one that lasts a second and a half, each second, uses up the 1% that the target allows.
Next to try: compiled code in the start cache, once a JDK offers it; electing the follower that has run longest; and sending a backlog's newest writes first.

## A second look

This time [the trace](patches/trace-kills.patch) also read how long each thread ran, and how long it waited for a core. During the repair about 130 threads were runnable on 32 cores, and **each waited four to six times as long as it ran**.
So no thread gets over a fifth of a core, and whichever needs more falls behind: a cold leader, the tariff's leader, and the load generator's I/O threads, which ran 0.3 cores and waited 1.6.
The last fits the empty seconds: its own pauses came to 0.7 s in all. Most of those threads wake to do very little. The cure is to wait on purpose, and not in the system's queue.

`--history 0 --no-references --warm-up 36`. **Each row is one run, and none was checked by the oracle.** The trace works out the majorities itself, and the least second in steps of a half.
Set 4's host held its CPUs up for 450 s in each run, and set 5's for 3, so the sets do not compare.

| Set | Build | Restarts | p50 by step, ms | Over 500 ms | p99, ms | Least second | `repair_s` |
|---|---|---|---|---|---|---|---|
| 4 | With the [shorter gaps](live-latency.md) | 31 | 199 to 1,481 | 74% | 7,879 | 0 | 25.8 |
| 4 | The first three changes below. A repair's own work waited for the next entry too, which was not kept | 42 | 97 to 584 | 24% | 4,583 | 0.38 | 34.7 |
| 5 | All but the last | 47 | 44 to 119 | 6.1% | 3,229 | 0.55 | 26.7 |
| 5 | That with eight threads of each kind in the load generator, not two. Not kept, so that the scenario stays as it is | 38 | 36 to 69 | 5.1% | 1,887 | 0.70 | 23.8 |

A ★ applies only on a host with more than two nodes a core. No change was timed by itself.

| Cause | Evidence | Change |
|---|---|---|
| A cached read takes over 40 µs on a crowded machine, so leaders took their index for cold, and prefetched every key on another thread | 12% of the I/O threads' CPU in one region | A read is cold only if its thread slept |
| Any slice of repair made a leader wake for every arrival, and write entries up to twice as often | Replicas' threads waited 19 cores | ★ It stays awake only for repair work, and yields as without a repair |
| The budget's floor was a quarter of a core, whatever was idle | Workers ran 1.6 cores in all | ★ A floor of one core, at `nice 8` |
| A cold leader fits few commands into 10 ms, so its entries looked light, and it slept up to 50 ms on its backlog | `MachineDriverTest` | A backlog never waits for company |
| Restarted followers drilled during the repair. Stolen time made the machine look under 80% busy | 0.4 to 0.7 cores, without their compilers | A follower sees a repair in the batches that it applies |
| A successor had never run its service's handlers | | ★ Every follower practises 500 requests, outside repairs |
| After a second's outage the client sent its backlog to whichever node answered first, a follower too | The client's `FailoverTest` | It uses a follower only once that has had a leader for a second |
| A silent leader got a batch each 8 to 24 ms, and restarting nodes up to 50 probes a second | | Both are spaced by how slow it is |
| Leadership went back to nodes that were 14 to 18 s old, in mid-repair | Six or seven times in each run of set 5, for up to 3 s | ★ It waits for 20 s after its last repair work. Always waiting a minute kept an idle cluster unbalanced, which a test on two cores caught |

With all of them, and no trace, one run of each build followed the other on one machine, with `--warm-up 30`. The oracle found both right. The later build has other work on repairs too.

| | Kills; whole services | `repair_s` | p99 with a majority, ms | Least second | Longest refusal, ms |
|---|---|---|---|---|---|
| eb0069d9 | 34; 8 | 35.1 | 3,179 | 0.31 | 7,403 |
| c54d4632 | 20; 6 | 20.5 | 1,401 | 0.73 | 1,617 |

What remains is the cost of starting a JVM. Restarted nodes' compilers and main threads take five cores. A whole service is away for 4 to 5 s, and its new leader needs up to 8 s more for its backlog.
One such episode is 0.5 to 0.7% of a run's writes. Drafting ends after 9 s, and publishing then waits for three or four services in turn.

Compiler flags gained nothing, again. Without the cache's profiles, and with less inlining or higher thresholds, an idle restart took 3.0 to 3.1 s of CPU against 3.7 to 3.9. But a first round of the drill took 3.7 to 6.4 s against 4.9 to 5.6, with more of it on the working thread.
Not built: starting a node at a low priority, since only a privileged process can raise it again.

## Wrong guesses

- **The lanes explain the empty seconds.** They could, and yet those seconds remain.
- **The repair's budget is too loose.** It does grow in each period without an answer, which is most periods once commits are slow.
  [Ending that](patches/budget-between-slow-commits.patch) showed no gain in set 3. The workers took only 3.3 cores in the first four seconds, and under 2 later.
- **JVM flags make a start cheaper.** A restart with little data took 2.1 to 2.2 s of CPU on a shared machine. Without replaying the cache's profiles it took 1.9 to 2.0, and with four times the compile
  thresholds 2.0 to 2.1. Less inlining, native reflection and small pages changed nothing.
