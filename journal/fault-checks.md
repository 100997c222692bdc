# Checking the promises under faults

The simulator runs the engine without Raft, files, sockets or clocks. `unpick lab faults` covers those, on real
processes. It was written from the promises and the manual, before reading the code that it tests.

## What is promised, and what holds it

Fields are those of `lab faults`. "Oracle" is the serial replay of the stores at the end.

| Promise | Where | Check |
|---|---|---|
| An acknowledged write is in the record, and is never lost while a majority survives | promise 1 | `lost_writes`: every acknowledgement is found as the action that the client was told. `diverged_replicas` |
| The same for revocations, approvals and decisions | promise 1 | `lost_orders` |
| A retry gets its first answer, and a refusal means that nothing was saved | concepts | `duplicate_effects`, `wrong_refusals` |
| Calls run exactly once and in order | concepts | `broken_calls` (oracle) |
| Reads are linearizable | architecture | `nonlinearizable_reads` |
| Nothing outside the closure changes | promise 2 | `changed_outside_closure` (oracle) |
| State equals a serial replay under the rulings | repair | `wrong_cells`, `wrong_records` (oracle), `unreconciled_accounts` |
| Each compensation and re-execution takes effect once | promise 3 | `duplicate_effects` and `wrong_outside_effects`, from the providers' own logs |
| Every affected effect is listed, and ends | promise 4 | `unlisted_effects`, `wrong_statuses`; a pending one counts in `wrong_outside_effects` |
| A status only moves forward, and nothing leaves a listing | promise 4 | `status_regressions`, from listings polled throughout |
| Only what cannot be replayed waits for a person; only a mail's outcome can stay unknown | decisions, outside effects | `needless_decisions`, `missing_decisions` |
| Live writes continue, through repairs and the loss of a minority | promise 5 | `stalled_writes`, `wrong_refusals` |
| A revoked principal is refused once the block is confirmed | repair | `writes_while_blocked` |
| A repair resumes after any crash. Wiped, old, damaged and full disks heal with no operator | runbook | `hangs`, `unexpected_exits` |
| A node does not follow a jump of the clock | runbook | `wrong_refusals` and the oracle, under `clock-jump` |

Not held by this check: five replicas, moving a replica and `replica resume` (the node's tests have those), snapshots of
gigabytes, expiry of history, delegated grants, `replace` decisions, and providers that lose replies (the simulator has the
last three).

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
- **Corrections sent on the way** are explained from the engine's own revisions, since a running cluster cannot be
  replayed. What the providers hold at the end is held against the oracle alone.

## Planted faults

`lab/planted-faults/cluster/run`, one minute each at 500 writes a second.

| Planted | Caught by |
|---|---|
| An entry is acknowledged before it is synced | 418 `lost_writes`, 3 `nonlinearizable_reads`, 2 `lost_orders`. Missed once, before the cuts were made alike |
| A replica votes from an old disk | 4,403 `lost_writes`, 63 `wrong_cells`, 10 `nonlinearizable_reads`, 4 `diverged_replicas`, and more |
| A compensation is resent under a new key | 39 `wrong_outside_effects`, 39 `unreconciled_accounts` |

## Bugs in the product

1. **A forward jump of the clock refused every client for good.** The engine had a steady clock, but tokens were checked
   against the system's. Two jumps of 40 days gave 3,317 final refusals. The API now uses the steady clock.
2. **A refill that was cut short blocked the replica for ever.** If the leader changed during a snapshot's transfer, JRaft
   1.4.1 threw while dropping the leftovers, by removing from a set that it was iterating. It then took itself to be
   fetching still, and refused all snapshots and entries. Nothing was logged. One run in four met it by chance. The fault
   `troubled-refill` was added to aim at it, and met it at the first try, twice. `SnapshotFolder` mends both halves.
3. **A gap in the log hung the start.** With a middle segment gone, JRaft threw on another thread while it loaded the
   snapshot, and the replica stayed `starting`. The gap now counts as damage, and the replica is rebuilt.

Seen, and not mended:

- **Small repairs can starve a large plan.** Each one that publishes restarts every draft. With one every second or two, a
  plan of some 17,000 actions was still drafting after four minutes, and was ready once they stopped.
- **Four of 60,000 fresh simulator seeds fail** on the last engine; see [below](#the-simulator). None is mended.
- **`status` calls a slow node down.** On a fleet with no idle processor it said that 1 of 153 nodes was up, while the
  cluster acknowledged some 10,000 writes a second.

## Bugs in the checks

- The check of the providers' logs took a correction for a duplicate if it equalled the last one *for the same list* of
  mails. After revoke, reinstate, revoke, the middle one may be merged with other mails. It now compares by mail.
- The final check waited for discarded plans to settle.
- The operator's own small repairs starved the large ones, so runs before `7ab8642` may have had only one or two of those.

## All runs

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

No run on the fleet at 25,000 writes a second has been right: no more machines could be had.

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
