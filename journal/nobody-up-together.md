# Nobody needs to be up together

With 50 services some are always restarting. `night --shape fleet --kill-every 1` took 34 to 199 s at 44460707, against 4.5 s with no kill, and refused writes for up to 31 s.

## How we knew

A rig ran the fleet's real machines in memory and in virtual time: 7,000 damaged actions under live writes, with delays set so that the quiet repair takes 4.7 s. A service is away for 4 to 5 s, and a failover takes 0.3 to 0.9 s. No oracle checks it.

| Kills, at 44460707 | Seeds | Median (range), s |
|---|---|---|
| Leaders, and every fifth the coordinator's | 10 | 5.9 (4.5 to 15) |
| Whole services | 10 | 9.3 (5.4 to 13) |
| Both | 12 | 21.5 (11 to 107) |

All groups were up for 0 to 3% of the time. The seal and the count of [turns](bugs/N2131-sealing-needs-more-turns.md) were in the memory of the coordinator's leader, which lived for 5 s, and three turns take 12. So a repair ended only if an [outage round](publishing-in-an-outage.md) happened to finish: 17 of 526 did.

Where services may reach each other, no round frees anything. **There the repair never ended.** `SteadyRestartsTest`, with twelve shops that declare nothing, had not ended after 40 restarts in any of 8 seeds. The simulator's new `--restarts` found the same (seed 930388680802).

## Options

| | In the rig | Verdict |
|---|---|---|
| **Store the seal, its promises and the turns** | 17.6 s (8.4 to 22.0) in 8 seeds, where the commit before took 23.4 (10.9 to 59.0). Longest refusal 5.6 s, from 46 | Chosen |
| The same, and seal after the first restart, without waiting for the absent to draft | 9.7 s (8.3 to 13.8) in 12 seeds; 13 s without rounds. On the real fleet 32 to 42 s | A second outage of any kind then refuses writes for up to 15 s, and fails `OutagesHoldUpLittle`. It also needs a seal that is still private. Its real runs were within the range of the chosen one's |
| Assume restarts from the start | 9.1 s (4.9 to 13.4) | The first real outage refuses writes for 8 s |
| Ignore absences under a second | No gain in 3 seeds | |

### Quicker rounds, on top of the stored seal

A round begins anew whenever the silent set changes, which is every 0.7 s here. What a partition has said holds if more are absent, so a round can let its set grow. That alone gained nothing: the rounds were waiting for their frontier to come within 0.2 s of the present, and each dying leader holds it for 0.6.

| Seeds 1 to 12 of the rig | Repair, s | Longest refusal, s | Median p99, ms |
|---|---|---|---|
| The stored seal alone | 17.5 (8.4 to 22.0) | 1.0; over 5 in one seed (5.6) | 640 |
| The absent set only grows, for a second | 17.1 (9.7 to 18.8) | 1.1; in one (6.5) | 650 |
| And a round seals within 1 s of the present | 13.3 (5.4 to 18.0) | 1.2; in two (5.8, 11.5) | 880 |
| And a sealed one gets 2 s ([the patch](patches/rounds-outlast-silences.patch)) | 13.3 (5.4 to 22.0) | 1.8; in three (5.4 to 13.9) | 920 |

We traced the 11.5 s. A round cleared while the tariff's service was away. Quotes rely on that service, so the [guard](guarding-a-switch.md) most likely kept them off the keys that had switched, until a later round cleared with it.
So publishing early amid restarts is paid for in refused writes. We did not take that trade: on the real fleet, drafting lasts until the third turn anyway. The patch has not been through the simulator.

## The rule

1. The coordinator stores the seal: its number, the approval's clock, and whether the frontier has passed that (`Sealing.Seal`).
2. A report at rest under that number is a promise, and is stored like an idle one.
3. It also stores the absences in a row (`Turns`). After three, the seal holds through any that lasts up to twice the longest. Otherwise an absence lifts it, as before.
4. The commit point is unchanged: every partition has promised, and every packet is accounted for.

Three is the least that keeps `OutagesHoldUpLittle` as it was, since the simulator plays up to three long outages in a row.

| Risk | Argument | Planted fault |
|---|---|---|
| A promise is old | A partition stores its seal before it promises, so its next leader refuses as much. It then gets work only by a message, and the first of those is counted in its sender's promise | `promise-not-stored` |
| The seal was lifted meanwhile | The lift is stored before any partition hears of it, and the next seal has a higher number | `seal-number-reused` |
| A resume forgets the lift | Any loss voids the stored seal | `seal-outlives-a-loss` |
| Stops and overtaking | A seal still begins only once the repair may publish. An overtaker has none | |
| An earlier release left the repair open | It has no stored seal, so the first leader lifts the partitions' and begins anew, as every leader used to | |

`SteadyRestartsTest` now ends within five or six restarts in all 8 seeds, and `turns-not-stored` fails it.

### Counting each absence

A turn ended only when all who were away at its start were back, so three took three whole restarts, however many leaders had failed over meanwhile. With restarts of 4.5 s no repair could be sealed before 13 s.
Now each absence counts when it ends, and those that end together count once. The seal still holds only while the oldest open absence is under twice the longest that has ended.

| Seeds 1 to 6 of the rig, mean (range) | First seal, s | Repair, s | Longest refusal, s |
|---|---|---|---|
| Restarts of 4 to 5 s, before | 12.0 | 15.8 (10.9 to 22.0) | 0.7 to 5.7 |
| Now | 6.2 | 11.2 (8.4 to 13.8) | 0.4 to 2.4 |
| Restarts of 3 to 3.75 s and failovers twice as slow, before | 7.7 | 11.6 (6.9 to 13.5) | 0.6 to 3.9 |
| Now | 6.6 | 10.8 (9.2 to 13.5) | 0.7 to 3.6 |

The price: if three other partitions fail over in the first seconds of a real outage, writes that read wrong values wait for up to twice the longest of those failovers. `OutagesHoldUpLittle` is unchanged. One of 150 seeds of `--outages` failed it, and does so without this change too (212198097530).

### A frontier that outlasts the coordinator's leader

The rig then showed seals at either 6 s or 14. A new leader of the coordinator had no report of a service that was down, and so no frontier until that was back. Eight seeds, with restarts of 4 to 5 s that overlap by 1.2 s, failovers of 0.6 to 1.8 s, and jobs twice as slow. Each row adds to the one above.

| | First seal, s | Repair, s |
|---|---|---|
| Counting each absence | 10.5 | 16.9 (10.4 to 22.9) |
| A silent partition's last report is stored | 9.1 | 15.5 (10.4 to 18.9) |
| Once an absence has ended, and until the frontier has passed the approval, all reports are stored every 0.3 s, and senders forget only what a stored report has received | 7.2 | 14.5 (10.5 to 18.9) |
| An absence that holds nothing up keeps the row going. It used to count as calm, which lifted the seal | 7.1 | 13.8 (10.5 to 18.1) |

Reports of any age give a safe frontier, so storing one adds no case. Storing all of them always was not built: it costs every large repair, for a failover that is rare.

## The long refusals

They were not the seal's. An idle partition refuses whatever reads another's wrong cell, so the source wakes it. It did that only before the repair could publish, or after it had itself been cleared in a round. A source that had missed the round did neither, and its readers refused for 46 s in the rig.
It now wakes them unless it is sealed, which is also the one time at which it must send nothing.

## What went, and what could not

The count of turns left `FenceWidth`, and so did the wide fence during turns: the seal refuses all that it did.

- **The rounds stay.** One long outage has no turns, and only they publish in it.
- **The relay stays.** A promise needs its packets to be received, and two partitions that are never up together have no other way.
- **The turns stay.** A seal that outlasts an absence refuses writes for all of it, so it needs evidence that the absence will end.

## On the real fleet

`night --shape fleet --kill-every 1 --history 0 --no-references --warm-up 20`, on 32 cores. All four runs were right, and no write was unserved. 44460707 was not run beside them: its figures are from six earlier runs.

| Commit | `repair_s` | Longest refusal, s | p99 with a majority, s | Least second |
|---|---|---|---|---|
| 44460707 | 34 to 199 | Up to 31 | 3.6 | 0.56 |
| 27a8936e, this rule, with a trace added | 52.9; 32.5 | 21.7; 18.4 | 3.2; 2.4 | 0.42; 0.71 |
| bc2cb5bb, which also has later work on elections, drafting and publishing | 35.4; 31.4 | 8.9; 8.7 | 2.3; 3.0 | 0.51; 0.52 |
| Target | 15 | 5 | 0.7 | 0.8 |

The run of 32.5 s went like this:

| Until | What happened |
|---|---|
| 12.6 s | Drafting, under the kills. 77% was drafted at 6.6 s. The rest waited for one restarted partition after another |
| 17.2 s | The last of those caught up, and the coordinator failed over |
| 18.3 s | Sealed, and final |
| 22.7 s | 89% was published |
| 32.5 s | Four partitions published the rest. The benchmark kills those with most left, so each was hit again and again, and always had a cold leader |

The nodes used 23 to 26 of the 32 cores throughout, and the restarted ones' share rose from 1 to 10. No round was sealed.

**A wrong guess.** From the rig we had taken the protocol for the cause. It is, for a small repair. At full size the seal costs about 4 s of 32, and drafting and publishing on cold leaders cost the rest. No rule of sealing alone can reach 15 s here.

`longest_refusal_ms` runs from a write's first `under-repair` to its answer, so it includes the time for which its partition was then down or behind. We did not trace the 18 s of that run.

## In the simulator

With this rule, 1,500 mixed seeds, 1,500 of `--outages` and 250 of `--restarts` showed no third value and no repair that failed to end. Nine failed: four on [waits behind the guard](guarding-a-switch.md#checks), three after a resume, and two in the outbox of a replaced leader.

## What is left

- **Regions could publish while others still draft,** if a partition that lags after a restart counted as absent. By the trace that gains up to 8 s. It first needs each partition's flows in its promise: an idle partition that is down now counts as a source of change, and the [guard](guarding-a-switch.md) would then refuse its region's calls until the commit point.
- **Reports by node** fit as they are. A promise is one partition's `Progress`, and `Turns` takes any set of silent partitions.
