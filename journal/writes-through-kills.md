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

## What is left

In set 3 the slow writes came from three kinds of episode, none of them over 0.8% of the writes:

- **A service that restarts whole.** Its leader is three seconds old, has four seconds of backlog and a repair, and takes 4 to 11 s to catch up.
- **A second kill in one group.** The successor restarted some seconds ago, and the full machine has not let it drill.
- **The ten `orders` leaders for the repair's first ten seconds,** with no kill. A tenth of that time is young collections in 256 MB.

All are a cold or small JVM on a full machine. Any one that lasts a second and a half, each second, uses up the 1% that the target allows.
Next to try: compiled code in the start cache, once a JDK offers it; electing the follower that has run longest; and sending a backlog's newest writes first.

In the worst seconds nearly no group acknowledges anything, although most nodes show no slow step or commit. That points at the load generator's own process, perhaps its collector. It was not traced.

## Wrong guesses

- **The lanes explain the empty seconds.** They could, and yet those seconds remain.
- **The repair's budget is too loose.** It does grow in each period without an answer, which is most periods once commits are slow.
  [Ending that](patches/budget-between-slow-commits.patch) showed no gain in set 3. The workers took only 3.3 cores in the first four seconds, and under 2 later.
- **JVM flags make a start cheaper.** A restart with little data took 2.1 to 2.2 s of CPU on a shared machine. Without replaying the cache's profiles it took 1.9 to 2.0, and with four times the compile
  thresholds 2.0 to 2.1. Less inlining, native reflection and small pages changed nothing.
