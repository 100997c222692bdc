# Checking the promises under faults

The simulator runs the engine without Raft, files, sockets or clocks. `unpick lab faults` covers those, on real
processes. It was written from the promises and the manual, before reading the code that it tests.

## What is promised, and what holds it

Fields are those of `lab faults`. "Oracle" is the serial replay of the stores at the end.

| Promise | Where | Check |
|---|---|---|
| An acknowledged write is in the record, and is never lost while a majority survives | promise 1 | `lost_writes`: every acknowledgement is found as the action that the client was told. `diverged_replicas` |
| The same for revocations, approvals and decisions | promise 1 | `lost_orders` |
| A retry gets its first answer, and a refusal means that nothing was saved | concepts | `changed_answers`: saved writes are repeated some 25 s later. `duplicate_effects`, `wrong_refusals` |
| Calls run exactly once and in order | concepts | `broken_calls` (oracle) |
| Reads are linearizable | architecture | `nonlinearizable_reads` |
| Nothing outside the closure changes | promise 2 | `changed_outside_closure` (oracle) |
| State equals a serial replay under the rulings | repair | `wrong_cells`, `wrong_records` (oracle), `unreconciled_accounts` |
| Each compensation and re-execution takes effect once | promise 3 | `duplicate_effects` and `wrong_outside_effects`, from the providers' own logs |
| Every affected effect is listed, and ends | promise 4 | `unlisted_effects`, `wrong_statuses`; a pending one counts in `wrong_outside_effects` |
| A status only moves forward, and nothing leaves a listing | promise 4 | `status_regressions`, from listings polled throughout |
| Only what cannot be replayed waits for a person; only a mail's outcome can stay unknown | decisions, outside effects | `needless_decisions`, `missing_decisions` |
| Live writes continue, through repairs and the loss of a minority | promise 5 | `wrong_refusals`; `stalled_writes`, which is judged only on one machine, and allows 20 s |
| A revoked principal is refused once the block is confirmed | repair | `writes_while_blocked`, from the traffic and from a revoked agent that tries every node |
| A repair resumes after any crash. Wiped, old, damaged and full disks heal with no operator | runbook | `hangs`, `unexpected_exits` |
| No receiver is told anything that was not right at the time, or is taken back to an earlier state | outside effects | `wrong_outside_effects`, and `wrong_records` from replays of [earlier repairs](#what-a-receiver-was-told-on-the-way) |
| Decisions can replace an input, and be taken back | decisions | The operator does both, and changes the values of edits; `lost_orders`, `wrong_records` and the oracle |
| Revoking a grant reaches what was done under it, and no other grant. Revoking its holder reaches it too | security | `wrong_records` holds each record's grants to its real sender; `writes_while_blocked`, `wrong_refusals` and the oracle |
| A lost reply, a pending void or a lagging search doubles nothing | outside effects | The providers lose one reply in a hundred; `duplicate_effects`, `needless_decisions` |
| A person's write on a wrong value is kept and listed, and a stale receipt is refused | concepts | `missing_decisions`, `wrong_statuses` (oracle). Staff cite receipts, and read again when refused |
| Replays get the same times, ids and serial numbers, and values are kept exactly | concepts | `wrong_cells`, `wrong_records` (oracle) |
| A plan that is discarded changes nothing | repair | The operator discards some; `changed_outside_closure` |
| Five replicas survive the loss of two | cluster file | All of these, with `--replicas 5` |
| A replica can be moved or replaced, and a group resized, while writes and repairs go on | runbook | All of these, under `move`, `replace` and `resize`. Every replica must name the new members |
| A service can be added, and nodes restarted in turn | cluster file, runbook | All of these, under `add-service` and `rolling-restart` |
| A halted group resumes without a replica that is gone, and loses nothing | runbook | `hangs` and `lost_writes`, under `gone-for-good` |
| Large snapshots are fetched under load, also if the fetch is cut short | runbook | All of these, with `--history 30000000` |
| Leadership returns to a group's first node | runbook | `hangs` |
| Live writes need no coordinator, and one service's outage stalls no other | concepts | `stalled_writes` is judged for each partition, also while others are down |
| Overload ends no node | runbook | `unexpected_exits`, `internal_errors` |
| Narrowing, stopping, unblocking and amending; the change feed | precise repairs, mirror | [`wrong_precise_repairs`, `wrong_feed`](outside-check.md#what-no-fault-run-had-met) |
| A running node does not follow a jump of the clock | runbook | `wrong_refusals` and the oracle, under `clock-jump` |

This check does not hold these promises:

| Promise | What does |
|---|---|
| Expiry of history; `save` and `delete`; the choice `run`; a replacement that changes a handler's input; a provider that is busy | The simulator |
| A revocation with an end; handlers that change version; `why` and the counts are exact; a refusal as `under-repair` has a reason | The simulator |
| Deep chains and hot rows end | The benchmarks, with `--kill-every` |
| Nodes of two releases work together | `lab/upgrade/run` |
| A repair stops at its limit on outside effects | `OutsideLimitTest`. The operator sets limits, but nothing here or in the simulator counts against them. Before 0.3.0 no test held it |
| Nodes whose clocks are far apart do not link, and history ages only while the cluster runs | `LinksTest` and `RetentionTest`. Here a clock jumps only under a running node |
| `happened`, `leave` and `failed`; `seen` refuses an order; `Retry-After`; corrections are merged | Tests without real faults |
| Roles, scopes, key rotation, limits and the audit; MCP, the Python client and the console; what `status` and `repair watch` say; the daily scrub | Tests without real faults |
| Backup and restore | `BackupTest`, without faults |
| A new jar by rolling restart; moves or new services on separate machines | No fault run |
| The README's speeds | The benchmarks, without faults |

## Choices

- **Linearizability without a search.** Each partition has a register with one writer and rising values. For that, three
  comparisons are exact, so every read is judged as it returns. Reads go to each replica directly: the client library
  follows the new leader, and would seldom ask one that has been deposed.
- **Proxies and a preloaded library, not namespaces and FUSE.** They need no privileges, so CI runs the same faults.
- **Power cuts on one machine.** SIGKILL keeps the page cache, so it cannot show a missing sync. The library notes in an
  extended attribute where a file's unsynced writes begin, and the run cuts the file there. At first each replica kept a
  random part. That missed the planted fault, since the entry had to be lost on all three. Now they are cut alike.
- **An old disk needs a trap.** Restored beside a healthy leader, it is simply refilled. So one follower is cut off first,
  and the restored replica wakes with only that follower to vote for.
- **A damaged replica is wiped when its fault ends.** Damage that nothing has read would otherwise add up to a majority.
- **A move is undone before its fault ends.** The replica goes to a new node and back. That tests each move twice, and the
  rest of the harness keeps one fixed layout.
- **The nodes' logs are read too.** A node replaces a machine that throws, so bug 5 passed every check from outside.

## What a receiver was told on the way

The first check took what stood between repairs from the engine's revisions, in any order, and asked nothing of a send or
a void but that the end was right. So it passed a wrong correction that a later one put right, one that went back, and a
needless void with its resend.

| Option | Why, or why not |
|---|---|
| Stop after each repair and replay, as the simulator does | Repairs overlap and traffic never rests, which is the point of a fault run |
| Run each old revision's handler again on its recorded reads | Says nothing about whether those reads were right |
| Afterwards, one replay for each repair | Right, but a run has up to 200 repairs |
| **The same, only for repairs whose overtaken revisions explain some step** | 1 to 39 replays in the runs below |

Only the last was built. Such a replay uses the rulings up to that repair, and judges only its revisions. Later actions are
replayed too, into a world that never was. That is harmless, since nothing that the repair revised depends on them. Each
effect then has a list of states, and its receiver's log must walk forwards through it.

It does not see an action that an earlier repair should have revised and a later one did, if no receiver was told anything
wrong. Nor does it compare times, so a correction that is sent before its repair would pass.

## Planted faults

`lab/planted-faults/cluster/run`, one minute each at 500 writes a second.

| Planted | Caught by |
|---|---|
| An entry is acknowledged before it is synced | 418 `lost_writes`, 3 `nonlinearizable_reads`, 2 `lost_orders`. Missed once, before the cuts were made alike |
| A replica votes from an old disk | 4,403 `lost_writes`, 63 `wrong_cells`, 10 `nonlinearizable_reads`, 4 `diverged_replicas`, and more |
| A compensation is resent under a new key | 39 `wrong_outside_effects`, 39 `unreconciled_accounts` |
| A posting that is right is reversed and posted again | 518 `wrong_outside_effects` |
| A mail is withdrawn and sent afresh, not corrected | 513 `wrong_outside_effects`, 280 `duplicate_effects` |
| Of five replicas, three count as everyone | 729 `lost_writes`, 2 `changed_answers`, 1 `nonlinearizable_reads`, and more |
| A move leaves the old replica in its group | 12 `hangs` |
| A grant that is passed on forgets the grants above it | 173 `wrong_records`, 69 `writes_while_blocked` |

The four before the last ran for less time, at 100 to 300 writes a second. An earlier plant for moves, which told no follower of the
change, gave only one stall on a starved machine, which proves nothing. A wrong revision that a later repair replaces, and a
correction that goes back, are planted in `OracleTest` and `EffectCheckTest`. Bugs 4 and 5 show that the checks of a new
service's block and of the logs can fail.

All were run again during 0.3.0, and all were caught. The script at first reported the old disk as missed: clients had seen
wrong reads and answers, but the stores were too broken to replay, so no counts were printed. It now reads the logbook too.
Of the simulator's patches, three no longer applied. Once mended, all 31 were caught on `0872ca3`, within 1,604 seeds.
A fourth, `retry-runs-again`, stopped applying at `57ac6a3`, and the script ended there with an error. With that mended and one more
patch, all 32 were caught: `notice-forgotten-during-check` at seed 5,863, and the others within 1,553.
Ten minutes later the same patch had stopped applying again, so CI now checks that. On `1a16aef`, 31 were caught, within 3,866 seeds.
`fresh-notice-is-idle` was missed, and [has been removed](simulator.md#planted-faults): a fix had taken its one symptom away.
On `1a28881` all 31 were caught, within 6,115 seeds.

## Bugs in the product

1. **A forward jump of the clock refused every client for good.** The engine had a steady clock, but tokens were checked
   against the system's. Two jumps of 40 days gave 3,317 final refusals. The API now uses the steady clock.
2. **A refill that was cut short blocked the replica for ever.** If the leader changed during a snapshot's transfer, JRaft
   1.4.1 threw while dropping the leftovers, by removing from a set that it was iterating. It then took itself to be
   fetching still, and refused all snapshots and entries. Nothing was logged. One run in four met it by chance. The fault
   `troubled-refill` was added to aim at it, and met it at the first try, twice. `SnapshotFolder` mends both halves.
3. **A gap in the log hung the start.** With a middle segment gone, JRaft threw on another thread while it loaded the
   snapshot, and the replica stayed `starting`. The gap now counts as damage, and the replica is rebuilt.

4. **A new service took writes from agents that were already revoked**, and no repair undid them: 165 in one run. Its
   partition served before the coordinator had told it anything, and a coordinator that had not yet restarted could not.
   Five runs with a new service missed it, since the client library learns of one late, and a look-up waited for other
   nodes. A plain insert, sent to the new nodes themselves, met it at once. A partition now waits until it is directed.
5. **A leader that had just been deposed tried to have its successor confirm a read.** JRaft forwards that request. Our
   transport had no number for it and threw, so the machine was replaced. The answer's term is checked, so no read was
   stale. It stood in one node's log, in a run that was right. Such a request is now refused before it is sent.
6. **A planned stop waited for the drill.** On a starved machine one node neither handed over nor saved a snapshot, and was
   killed after 15 s, so its store was behind its log. Its drill had not ended; whether it hung or crawled is not known. The
   replicas now stop first.
7. **A hot row's repair did not end** while the coordinator was killed every five seconds. A siege now lasts through a change
   of leader. The same seed then ended in 99 s, but the row was refused for 74 s.
8. **A refilled replica stayed `catching-up` until its leader's next snapshot.** It fetched a snapshot just as leadership
   moved, and took no entry for three minutes. The logs and JRaft's source point to the new leader's snapshot being older.
   `0175074` [mends that](catching-up.md#a-follower-ahead-of-its-leaders-snapshot), with a directed test. Two `tidewell` runs at 2,000 writes a second on one machine
   have that fix, and were right: the failed seed with five replicas (252 faults), and seed 274314500806212 (110). A seed does not repeat timing, so the first is no replay of
   the failure. In it a write was refused for 90 s, and blocking once took 104 s: see [below](#bugs-in-the-checks).
9. **A saved write was refused for good while a service was added.** The client did not know the new service, and sent its
   writes to the coordinator's leader, which had restarted and passed them on. When leadership moved to a node that had not,
   their retries got `not-found`. One run met it 11 times by `7ac4f7f`'s message, and in 107 saved writes by a later note; its logs are gone. A new handler or table had the same gap. The options were to
   have the client doubt such a refusal, which helps no other client; to ask the peers what they know, which needs a new
   message and fails when they are cut off; or to have the node notice that its own file or jars have changed. It now does the last,
   and answers `unavailable`. A node whose machine has not yet been given the new file still cannot know.

## Bugs in the checks

- The check of the providers' logs took a correction for a duplicate if it equalled the last one *for the same list* of
  mails. After revoke, reinstate, revoke, the middle one may be merged with other mails. It now compares by mail.
- The final check waited for discarded plans to settle.
- The operator's own small repairs starved the large ones, so runs before `7ab8642` may have had only one or two of those.
  The operator was then held back, until the coordinator learnt to give an overtaken plan its turn.
- Replays of earlier repairs read one store from several threads, which left three runs unchecked.
- **The blocks of 104 s were the harness's.** It loaded the history with the service that `add-service` brings later. Since
  the fix of bug 4 a coordinator remembers every partition that it has known, so it rightly waited for one that had not been
  started, for up to a third of the run. The same seed showed a block of 29 s that ended 8 s after the service was added. Until then no
  repair published, which also explains a write that is refused until its 90 s run out. So in runs of 0.2.0 with that
  fault, the early faults hit no publishing repair, and the coordinator never met a partition that it did not know.
  Bug 9 showed in the second `tidewell` run after this was mended. The two blocks of over 30 s that were traced since each spanned a minute's outage.
- A grant that was given 7 ms after its holder's revocation was ordered was rightly refused, and the check called that wrong.
- A posting whose reference alone had changed was rightly reversed, and the check called that needless. The simulator found it.

## Checks of changed checks

When the simulator stopped counting look-ups as activity, a fault was planted to compare the two: an effect in doubt that
never backs off. The old check failed 13 of 300 seeds, and the new one none. It got a check of the back-off itself.

**`OLD_DAMAGE` weakened 30% of the simulator's seeds.** It is drawn last, so the other seeds were unchanged. But its quiet start has no
orders or faults, and a late service's and a deployment's timers run from the beginning. Of the first 200 seeds with both old damage and a late service:

| Planted | Caught without old damage | With it |
|---|---|---|
| `newcomer-serves-at-once` | 28 | 0 |
| `newcomer-forgotten` | 10 | 0 |

The planted faults did not show it, since other seeds still caught both. Starting the timers later would not do, since a late service must be
absent from the start. So such a seed now runs twice, first as it did before and then with old damage.

## Runs for 0.3.0

Every seed was fresh. The runs that found bug 9 and the checks' last two bugs were not recorded.

### On the last commit, `1c836e4`

No run failed, and none was repeated. The rate is what was acknowledged, on average, while faults came.

On separate machines of 8 cores, with TLS and one more machine for the clients, for four minutes each. Partitions were real. A power loss dropped
unsynced writes, and the marks were deleted before the nodes started again.

| Shape | Writes/s | Seed | Faults | Result |
|---|---|---|---|---|
| **fleet** on 7, the full night | 25,302 | 253223917823828 | 81: 76 kills and pauses, 2 partitions, a power loss of one machine and of all at once, a machine destroyed and replaced | right; 6,573,202 writes, 36 repairs |
| compact on 3 | 2,946 | 110073895318763 | 28: 16 kills and pauses, 5 partitions, 7 power losses (5 of all at once, one of those in a partition) | right; 723,790 writes, 199 repairs |

The fleet's p99 under faults was 17 s, and its longest repair took 89 s. Seed 68088200233858 was loaded for `compact` and given up before any
request, since its machines could not lose power together.

On one machine of 8 cores each:

| Shape | Minutes | Writes/s | Seed | Faults | Result |
|---|---|---|---|---|---|
| tidewell | 4 | 3,153 | 96965259266926 | 136 | right. One block took 53 s, which was not traced; five of the faults took a whole group down |
| tidewell, TLS | 4 | 2,145 | 12657713964328 | 113 | right |
| tidewell, five replicas, TLS | 4 | 2,206 | 169794121199484 | 104 | right |
| compact | 4 | 2,088 | 80490945256056 | 68 | right |
| tidewell, disks, slow and full ones included | 4 | 2,000 | 131267878240771 | 89 | right |
| tidewell, moves, new service, rolling restarts | 4 | 2,119 | 26302130819426 | 66 | right |
| tidewell, clocks, kills and restarts | 4 | 1,950 | 10833991325673 | 185 | right |
| The three upgrade courses, from 0.2.0 | 6 | 971 to 997 | 3132515566 | | right |
| `chain`, `--kill-every 2` | | 2,015 | 122801812990325 | | right, in 66 s |
| `hot-row`, `--kill-every 1` | | 4,969 | 157696976822879 | | right, in 38 s. A write was refused for 19 s |
| `look-ups`, `--kill-every 2` | | 2,985 | 167243804161967 | 172 kills, 50 restarts of a service | right, in 343 s, while its closure grew to 737,000 actions |

On one machine of 32 cores, **fleet** with the full night was right: seed 74123782530911, two minutes, 26,222 writes a second, 176 faults with a new
service among them, 4,199,795 writes and 35 repairs. It held that rate on average only. p99 was 65 s for the requests due before the first fault and 33 s
for those due during them, and one write gave up as `unavailable`.

### Before the last commit

On a share of a busy 32-core machine.

| Commit | Shape | Cores | Minutes | Writes/s | Seed | Faults | Result |
|---|---|---|---|---|---|---|---|
| `1770185` | compact | 5 | 3 | 1,077 | 78319052238629 | 49 | right |
| `1770185` | tidewell | 5 | 3 | 1,087 | 131091171415396 | 82 | right |
| `ece4de1` | compact, clocks and restarts | 5 | 3 | 989 | 122628310543921 | 62 | right |
| `d167876` | compact, TLS, faults from outside | 5 | 1 | 502 | 24322164347019 | 6 | right |
| `d167876` | compact, five replicas, TLS | 5 | 4 | 1,083 | 131202725793050 | 79 | WRONG: 1 `unexpected_exits`, see below. All other counts were zero |
| `d167876` | tidewell, moves and kills | 5 | 4 | 1,063 | 199333873976334 | 85 | right |
| `d167876` | tidewell, disks | 5 | 4 | 995 | 27810409447199 | 108 | right |
| `3cace37` | compact | 5 | 4 | 1,608 | 173136892892053 | 63 | right |
| `3cace37` | The three upgrade courses, from 0.2.0 | 5 | 6 | 971 to 995 | 169472419 | | right |
| `4bfaa4c` | compact, five replicas, TLS | 5 | 4 | 1,055 | 177687214292982 | 66 | right |
| `4bfaa4c` | tidewell | 10 | 4 | 2,145 | 119637440296964 | 128 | right. One block took 63 s, which was not traced |
| `4bfaa4c` | `chain`, `--kill-every 2` | 10 | | 2,040 | 184960094790477 | | right, in 58 s |
| `4bfaa4c` | `hot-row`, `--kill-every 1` | 10 | | 5,242 | 10747190275682 | | right, in 23 s |
| `8d0e044` | tidewell | 10 | 4 | 2,172 | 48570030549067 | 133 | right |

In the wrong run, a node made a planned stop 0.3 s after it was paused, at about the time that the shell job which had put the run in the background ended.
A small program without Unpick showed the same: when such a job ends, a paused child gets SIGHUP and its running siblings do not. The signal
itself was not logged. Later runs had a session of their own.

On `4bfaa4c`, 20,000 fresh seeds of the simulator passed, from 279575381184.

## Runs for 0.2.0

Every seed was fresh, but for the repeated `hot-row`. `56a8bbb` is 0.2.0 without the fix of bug 8. Runs at up to 1,000 writes a second on the 32-core machine had what processor time others left.

### On one machine

The rate is what was acknowledged, on average, while faults came.

| Commit | Shape | Cores | Minutes | Writes/s | Seed | Faults | Result |
|---|---|---|---|---|---|---|---|
| `ace7a37` | **fleet**, the full night | 32 | 2 | 26,122 | 6346811177226 | 134 | right |
| before `930c1fc` | compact, new service | 32 | 1.2 | 503 | 26767311250822 | 3 | right |
| before `930c1fc` | tidewell, moves, new service | 32 | 1.2 | 518 | 160438026683785 | 13 | right |
| `930c1fc` | compact, moves | 32 | 2 | | 76913477147362 | 6 | Unchecked: the check's threads |
| `930c1fc` | compact, five replicas | 32 | 2 | | 158107121209190 | 31 | Unchecked: the same |
| `a9d11b8` | tidewell, new service | 32 | 0.6 | | 70041686511967 | | Unchecked: the same |
| `b3a9c5e` | tidewell, resumes, new service | 32 | 1 | 529 | 244518974925093 | 17 | right |
| `04e8093` | tidewell, new service | 32 | 0.7 | 502 | 212621379778986 | 7 | right |
| `ee73e97` | tidewell, new service | 32 | 0.5 | 303 | 207292001531153 | 7 | WRONG: bug 4 |
| `ee73e97` | compact, five replicas | 32 | 3 | 426 | 53722790043440 | 35 | right |
| `f0fd5c1` | **fleet**, the full night | 32 | 2 | 25,305 | 13785008300027 | 116 | right |
| before `24db409` | tidewell, kills and partitions | 32 | 3 | 1,024 | 252446419643907 | 70 | right |
| `24db409` | tidewell, new service | 32 | 0.5 | 309 | 80768112125487 | 7 | right |
| `2c6814b` | compact, five replicas | 4 | 2 | 1,066 | 230427236940955 | 27 | right |
| `2c6814b` | compact | 4 | 2 | 1,078 | 240606783816535 | 33 | right |
| `2c6814b` | compact, moves and refills | 4 | 2 | 1,004 | 52917204691410 | 6 | right |
| `2c6814b` | tidewell | 4 | 2 | 1,046 | 18249234092656 | 77 | right |
| `2c6814b` | compact, 30 million actions: 2.7 GB a node, 0.9 GB in the largest store | 8 | 5 | 1,008 | 223521823590671 | 11 moves and refills | right |
| `d34153f` | compact | 4 | 4 | 1,093 | 3893544417661 | 44 | right |
| `d34153f` | compact | 4 | 4 | 1,001 | 221432790508743 | 55 | right |
| `d34153f` | compact, kills and power cuts | 4 | 4 | 1,002 | 235397434834248 | 26 | right |
| `d34153f` | compact, disks | 4 | 4 | 1,004 | 137046105730094 | 14 | right |
| `d34153f` | tidewell | 8 | 4 | 3,166 | 10284976197730 | 113 | right |
| `d34153f` | tidewell, five replicas | 8 | 4 | 2,104 | 73018728133796 | 106 | right |
| `d34153f` | tidewell, kills and pauses | 8 | 4 | 2,996 | 189073566850384 | 135 | right |
| `d34153f` | tidewell, moves | 8 | 4 | 1,979 | 156738181587778 | 54 | right |
| `d34153f` | tidewell, five replicas, TLS | 8 | 4 | 1,997 | 280117261140564 | 100 | right |
| before `3659b97` | tidewell | 32 | 4 | 1,028 | 281367416742529 | 82 | WRONG: bug 6 |
| `56a8bbb` | **fleet**, the full night | 32 | 2 | 26,218 | 100582090715301 | 160 | right |
| `56a8bbb` | CI's run | 32 | 0.75 | 326 | 42282255476126 | 17 | right |
| `56a8bbb` | tidewell | 8 | 4 | 3,151 | 121398105930969 | 129 | right |
| `56a8bbb` | tidewell, five replicas | 8 | 4 | | 231625701305745 | 127 | WRONG: bug 8. Stores not checked |
| `56a8bbb` | tidewell, kills and power cuts | 8 | 4 | 3,009 | 254928524467754 | 115 | right |
| `56a8bbb` | tidewell | 8 | 4 | 2,007 | 32244216215074 | 123 | right |
| `56a8bbb` | compact | 8 | 4 | 2,168 | 232101884679707 | 63 | right |
| `56a8bbb` | compact, 36 million actions: 3.2 GB a node, 1.1 GB in the largest store | 8 | 3 | 1,008 | 185781007446759 | 7 moves and refills | right |
| `56a8bbb` | tidewell, disks | 8 | 5 | 1,995 | 140194957234573 | 112 | right |
| `56a8bbb` | tidewell, moves and kills | 8 | 5 | 1,967 | 42850206741166 | 90 | right |
| `56a8bbb` | tidewell, five replicas, TLS | 8 | 5 | 1,989 | 200264269523313 | 184 | right |
| `56a8bbb` | tidewell | 8 | 5 | 3,158 | 93361100916788 | 165 | right |
| `56a8bbb` | compact, five replicas | 8 | 5 | 1,074 | 31683310885270 | 82 | right |

The fleet holds its rate on average only. It leaves the machine no idle time, and p99 under faults was 4 to 16 s. No fleet
run added a service.

### On separate machines

With TLS, and one more machine for the clients. Partitions were real, and a power loss dropped unsynced writes.

| Commit | Shape | Writes/s | Seed | Faults | Result |
|---|---|---|---|---|---|
| `2c6814b` | **fleet** on 7 × 8 cores | 25,195 | 7790621509963 | 93 or more: 88 kills and pauses, 2 partitions, a power loss of one machine and of all within 5 s, a machine destroyed and replaced | right |
| `2c6814b` | compact on 3 × 4 cores | 3,000 asked | 98925411713710 | 5: 4 power losses (3 of all at once), a partition | Unchecked: the checker was given more heap than its machine had memory |
| `e743e95` | **fleet** on 7 × 8 cores | 25,253 | 244852269720618 | 161: 154 kills and pauses, 2 partitions, power losses of one and of three machines, a paused machine, loss, a slow disk | right, but bug 5 is in its logs. One write waited 75 s, since `unpick up` kept ending all that it had started when one of them was killed |
| `e743e95` | compact on 3 × 4 cores | 2,994 | 32480513437468 | 16: 12 kills and pauses, 4 power losses of all at once | right |
| `56a8bbb` | **fleet** on 7 × 8 cores | 25,262 | 14455504312995 | 100 or more: 95 kills and pauses, 2 partitions, a power loss of one machine and of all at once, a machine destroyed and replaced | right |
| `56a8bbb` | compact on 3 × 4 cores | 2,985 | 22405202540588 | 15 or more: 9 kills and pauses, 2 partitions, 3 power losses of all at once, a machine destroyed and replaced | right |
| `56a8bbb` | fleet on 7 × 8 cores | 23,277 of 25,000 | 35737274536678 | 94: 88 kills and pauses, 2 partitions, a paused machine, loss, a power loss of one machine and of all at once | right. The backlog from the last power loss outlasted the faults |
| `56a8bbb` | **fleet** on 7 × 8 cores | 25,287 | 238426012892000 | 92: 89 kills and pauses, 2 partitions, a power loss of one machine | right |

### Benchmarks under kills

On 8 cores, with `--rate 2000` and one whole service always restarting.

| Commit | Scenario | `--kill-every` | Seed | Result |
|---|---|---|---|---|
| `d34153f` | `chain` | 2 | 255551058473853 | right, in 69 s |
| `d34153f` | `appearing-chain` | 2 | 124144300593355 | right, in 103 s |
| `d34153f` | `half`, at 0.3 | 2 | 150813457706097 | right, in 92 s |
| `d34153f` | `hot-row` | 1 | 110382625396676 | FAILED: not ended after 240 s, about 100 actions behind the row's writers. Stores not checked. Bug 7 |
| `56a8bbb` | `hot-row` | 1 | the same | right, in 99 s |
| `56a8bbb` | `chain` | 2 | 199203963029504 | right, in 75 s |

## Runs before 0.1.0

`73a9410` and `7ab8642` have the same engine, the last. On it, 16 runs on one machine each, with 1,443 faults, were all right.
Most runs shared an 8-core machine with another and kept it fully busy, so their times say nothing of speed. Some commits
are named as they were before a rebase.

### On one machine

| Commit | Shape | Minutes | Writes/s | Seed | Faults | Result |
|---|---|---|---|---|---|---|
| `8de7f79` | compact | 0.7 | 1000 | 254176137895957 | 17 | WRONG: the check's false duplicates |
| `8915aad` | compact, disks and clocks | 1.2 | 1000 | 146076432856138 | 18 | WRONG: bug 1 |
| `fe3f2d6` | compact, disks and clocks | 1.5 | 1000 | 265190126877400 |  | Stopped: the check waited for a discarded plan |
| `a0c2226` | compact | 4 | 2000 | 246675175622237 | 62 | right |
| `a0c2226` | compact | 4 | 2000 | 95694358302259 |  | WRONG: bug 2 |
| `a0c2226` | compact | 4 | 2000 | 135992760312560 | 59 | right |
| `a0c2226` | compact | 4 | 2000 | 129208868429199 | 57 | right |
| `8db1af6` | tidewell | 5 | 2000 | 57255266708717 | 164 | right |
| `af68695` | compact, refills (two runs) |  | 500 |  | 2 | Both stopped at bug 2 |
| `fdceee1` | compact, refills | 3 | 500 | 237751487369017 | 23 | right |
| `fdceee1` | tidewell | 3 | 500 | 160944167726636 | 65 | right |
| `fdceee1` | tidewell | 3 | 500 | 205273792811346 | 59 | right |
| `fdceee1` | compact | 4 | 1000 | 198858310584021 | 61 | right |
| `fdceee1` | compact | 4 | 1000 | 78544734604522 | 57 | right |
| `fdceee1` | compact | 4 | 1000 |  |  | WRONG: bug 3 |
| `fdceee1` | compact | 4 | 1000 | 22726918087653 | 52 | right |
| `fdceee1` | compact | 4 | 1000 | 264031879640299 | 60 | right |
| `fdceee1` | compact | 4 | 1000 | 108797376798674 | 73 | right |
| `86b4729` | compact, disks | 3 | 1000 | 156929176645782 | 23 | right |
| `86b4729` | tidewell | 3.5 | 2000 | 13614421242862 | 81 | right |
| `86b4729` | tidewell | 3.5 | 2000 | 69046472922381 | 93 | right |
| `89447e9` | CI's run, on 2 cores | 0.75 | 300 | 46939556901985 | 11 | right |
| `89447e9` | CI's run, on 2 cores | 0.75 | 300 | 68331535974075 | 12 | right |
| `73a9410` | tidewell | 5 | 1000 | 37602572746108 | 109 | right |
| `73a9410` | compact | 5 | 1000 | 176248336031127 | 63 | right |
| `73a9410` | tidewell | 5 | 1000 | 160721483918719 | 114 | right |
| `73a9410` | compact | 5 | 1000 | 103099617468893 | 69 | right |
| `7ab8642` | tidewell | 4.5 | 1000 | 58928671082599 | 106 | right |
| `7ab8642` | compact | 4.5 | 1000 | 248466007473158 | 53 | right |
| `7ab8642` | tidewell | 4.5 | 1000 | 23231392277810 | 116 | right |
| `7ab8642` | compact | 4.5 | 1000 | 260025816824651 | 52 | right |
| `7ab8642` | tidewell | 4.5 | 1000 | 55107662784282 | 119 | right |
| `7ab8642` | compact | 4.5 | 1000 | 136577893811935 | 54 | right |
| `7ab8642` | tidewell | 4.5 | 1000 | 125331959795478 | 133 | right |
| `7ab8642` | compact | 4.5 | 1000 | 167800374864070 | 58 | right |
| `7ab8642` | tidewell | 5 | 1000 | 8825019784187 | 120 | right |
| `7ab8642` | compact | 5 | 1000 | 270323070208960 | 61 | right |
| `7ab8642` | tidewell | 5 | 1000 | 179708873433364 | 132 | right |
| `7ab8642` | compact | 5 | 1000 | 235987175557149 | 84 | right |

### On separate machines

Machines of 8 cores, with TLS, and one more for the clients. Partitions were real, and a power loss dropped unsynced writes.

| Commit | Shape | Writes/s | Seed | Faults | Result |
|---|---|---|---|---|---|
| `8db1af6` | compact on 3 | 3,000 | 207006337137810 | 28: 11 power losses (8 of all machines at once), 12 partitions, a pause, loss, a slow disk | right; 762,808 writes, 141 repairs |
| `42f3158` | fleet on 4, the full night | 25,000 asked, about 13,000 taken | 164161093375093 | 33 kills and pauses, 2 partitions, a slow disk, a power loss, a paused machine | WRONG, stores not checked: 5 `hangs`. The script that caused the faults had stopped those five processes by mistake. The machines had no idle time, and a block took a minute |
| `89447e9` | fleet on 4, 0.3 of the night | 6,000 | 1997160915541 | 55: 51 kills and pauses, 2 partitions, a slow disk, a power loss of three machines at once | right; 1,287,014 writes, 22 repairs |
| `7ab8642` | compact on 3 | 3,000 | 56078510435942 | 11: a machine replaced by an empty one, 5 power losses (3 of all at once), 3 partitions, loss, a slow disk | right; 593,309 writes, 143 repairs |

### The simulator

| Commit | Seeds | Failures |
|---|---|---|
| `8db1af6` | 12,000 fresh | 3, each a needless decision after a `replace`: 364359632140, 513105525503, 174833075260. All three pass on `7ab8642` |
| `7ab8642` | 1 to 100,000, which had been used to find bugs | 0 |
| `7ab8642` | 60,000 fresh, from 331793242958 | 4 |

| Seed | Failure |
|---|---|
| 331793249065, 331793291028 | `EffectsHappenOnce`: an effect of the kind `hold` should stand, and does not. In both, a send with an unknown outcome never arrived, and its last attempts were look-ups (four and three), fewer than the ten after which a person is asked. Both pass in a scratch copy that goes on waiting while an effect is open, so the simulation ends too early. Main's is not changed yet |
| 331793260491 | Calls or effects were still flowing after a simulated minute |
| 331793286516 | `EverythingEnds`: under endless traffic, a repair had not ended after 110 fences |

## Two of the run's own actors disagreed

Seed 224125876122666 ended wrong once at `46880615`, with one line: a contractor's sound row was missing, while the oracle agreed with the stores. Its
logbook was not kept, and three more runs of the seed were right. Its first two faults fall on that contractor's revocation. A partition that misses an
order asks whether the last requests slipped in, and the run's operator answered any question at random. With the order's positions forced away, and the
operator sent to those questions, the same line came back. The operator now leaves contractors' questions open, and the same forced run is right.
What each row must hold is unchanged.
