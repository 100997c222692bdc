# The simulator, and what it found

The engine was written in one go and had never run. The simulator and the oracle were written beside it from the rules,
and then read against it for the corners that the rules left open.

## Bugs in the engine

Seeds are those of the simulator as it then was. Adding a feature reshuffles them.

| Seed | What was seen | Cause | Fix |
|---|---|---|---|
| all | The coordinator threw on every report with a draft | A derived `isIdle()` went into the JSON, and the strict reader refused it | Left out |
| 631, 1631, 1633 | "Queued below the frontier" | A replaced leader, still running, obeyed a frontier that rested on its successor's reports | A directive names the term that it answers, and older leaders ignore it |
| 1879 | Index -1 in the coordinator | A replaced coordinator took a report that answered its successor | It skips reports that start past what it has taken |
| 64 | A decision came back after "keep" | A fact's replaced input was rejected. Keeping that doubt replayed it, and raised a different doubt | A keep whose reads still hold keeps the doubt that it answered |
| 4466 | A needless decision | A doubt kept the citations of its last real run, although a replacement had dropped them | It takes the citations now in force |
| 1310 | Engine and oracle disagreed on an old keep | The hash of what a decider saw left out the results. A keep could have kept other writes than were shown | Both now require the same results. This changed the rule |
| 2569, 3958 | **A wrong cell:** a voided booking's tracking number stayed | Retention moved past a result whose follow-up verdict had not been taken yet, and the verdict was dropped | The horizon waits for follow-ups |
| 75 of 3,000 | `why` ended in "expired" | A doubt raised again blamed a citation that an earlier repair had changed | The trigger is this repair's first difference |
| 184, 2303, 2807 | `why` ended in "expired" | A person's verdict on an effect's result was explained as a compensation | It ends at the ruling |
| 753390540221, on `1770185` | `stale-receipt` while no draft was final | An idle partition had asked what a cited cell should be, and took "not known yet" for "changed". Later commits reshuffled the seed into passing, which hid it | Stale only once the frontier has passed the change, and `under-repair` until then. The seed passes on that commit with the fix |
| 9865 | **A wrong cell:** a refused request, given its own input again by a decision, did not run | The revision that only noted "would succeed" was taken for a run that still stood | A replaced input stands only on a run that succeeded |
| 24365 | A needless decision | Replacing an input with itself dropped its citations, and that counted as a change that needed the unloaded handler | The run stands if all else that it read holds |
| 11744, 16445 | A kept doubt was asked again | It came back after a run that read other cells, so its hash differed although the values were those shown | Earlier doubts are checked against the keep |
| 54478 | `why` ended in "expired" | A draft that still stood kept a trigger whose own cause had been drafted away | The trigger is refreshed |

## 100,000 seeds

`./unpick lab simulate --seeds 100000 --seed 1`, run as ten ranges at `dcf88ee` on 8 threads in nine minutes: 99,999 pass. They
ran 19.5 million actions, 1.6 million faults and 406,361 repairs, which changed 4.4 million actions. The last four bugs above
came from the three attempts before it, over parts of the same range.

Seed 74894 failed `EverythingEnds` in that run. Its cause and fix are [below](#a-cursor-that-followed-live-scans-for-ever).

## Bugs in the checks

- The oracle knew nothing of retention, and reinstated actions that had expired (20 of the first 2,000 seeds). Rulings
  now stop at the horizon that their repair reports.
- An unknown outcome goes to a person only after ten look-ups and an hour. The simulator gave up sooner, and called the effect lost.
  It did so again at seeds 5803 and 8853, by waiting 20 minutes for a retry that may take an hour.
- The oracle let an old keep answer a doubt whose citations a replacement had since dropped (5844, 6528), and lost a
  replacement that was kept on its own plan (7155).
- Seed 982937130213 reported a call that never ran. A cut had outlived the quiet second, so the stores were checked while
  the call was still held. The simulator now waits until every fault is mended.
- Undo and then keep on one plan, over an earlier replacement, kept the replacement in the engine and dropped it in the
  oracle. That was found by reading, and no seed had reached it. The undo never took effect, so the oracle now agrees, and a directed test holds both to it.
- Links reordered messages for ever. A receiver drops a packet that is out of turn and the resend takes 150 ms, so a
  chain over three hot rows ran at about 70 hops a second and never caught up. The first guess was the engine's pacing,
  and counting showed that nearly every hop had its hint. We made links keep their order once healed, as a connection does.
  That was a mistake, and is [undone](#two-easings-taken-back).

## A cursor that followed live scans for ever

Seed 74894 was the one failure among the first 100,000: a repair that never ended. We blamed the fence, and tried overlapping leases and
never shortening them. Neither helped. A trace showed no executions at all. The cursor over a range's scans had no set to end it, and
went on visiting live scans, a little slower than they came. Every cursor over readers now ends at the clock value at which it
started, since later actions are checked as they run. The same kind had appeared with guards, in [counters.md](counters.md).

## Four fresh seeds in 60,000

All at `ace7a37`. We expected another cursor that chased live traffic. None of the four was that.

| Seed | What was seen | Cause | Fix |
|---|---|---|---|
| 331793249065, 331793291028 | "An effect should stand and does not" | The check. It jumped 61 minutes at a time until a round brought no attempt. One jump landed on a look-up in flight, which timed out and was rightly put off for 7 minutes, so the audit ran with the effect still on its way | It goes on until every effect is settled or with a person, and fails if one is not |
| 331793260491 | "Calls or effects were still flowing" | The check. No repair was open. Dozens of effects in doubt were each looked up every few seconds, as they should be for an hour, so no second was quiet | A look-up that finds nothing is not activity. Instead, an effect that is two minutes old may be tried only twice in ten seconds |
| 331793286516 | A repair not done after 110 fences | The engine: see below | |

Our first replacement for that one, at most 100 attempts for a key, was weaker than the check that it replaced. A review planted a
look-up that never backs off: the old check caught it in 13 of 300 seeds and the new one in none. It is now `doubt-never-backs-off`.

Seeds 576156518104, 576156521006 and 576156521693 at `8775648` failed a newer check with "taken back, and was right". In each, a
repair had changed only a posting's reference. That makes it another effect, but a receiver inside is not told the reference, so the
check could not see the difference. It now takes the reference from the oracle.

In seed 331793286516 the repair advanced 0.2 s of history a second. A partition with little work of its own ran ahead to the present
after every hop of a chain elsewhere: each notice restarted a cursor over all later readers of the row, and a counter's
notice made each of them ask again. That was 4,800 visits and 1,500 asks for 80 executions, and it grew with the lag.
The pacing saw none of it, because it counted repeated drafts and these visits changed nothing.

| Tried on that seed | Result |
|---|---|
| Fences with no gaps | No change. The taint wanders between cells, and a fence covers only those that are wrong now |
| Fences over every cell that the repair has changed | No change. Retrying clients all get through in the 12 ms gaps |
| Both, from the tenth fence | The repair ends after 35 s of refusals, and the burst that follows defeats the next one |
| Up to 32 packets in a slice | Still falls behind by 0.8 s a second |
| No pacing | The frontier never reaches the present |
| No visit more than 100 ms of history past what is drafted everywhere | Passes |

`repair.Pace` now bounds wasteful run-ahead, and the seed passed. **That was luck.** A change of timing elsewhere
(`03a52d4`) made it fail again, so we ran its application under 24 other streams of faults and orders. The repair now covers
0.6 to 0.7 s of history a second, over links of up to 15 ms, which is still slower than the traffic.

| Tried at `03a52d4`, none kept | Of 24, not ended |
|---|---|
| Nothing | 7 |
| Slices of 8 steps instead of 1; a narrowest bound of 64; no scout | 6; 6; 7 |
| 64 messages a slice instead of 2, which changes nothing at a node's slice size | 3 |
| From the 15th fence, no gaps, over every cell that the repair has changed | 11: a fenced call with a kept amendment holds its partition active for ever |
| The same, lifted once the frontier has caught up; or from the 40th fence | 7; 7. A repair then ends after some 3 s of refusals, but those behind it meet the burst |

Refusing only defers the load of clients that never give up. The engine now has a [siege](ending-under-load.md) as its last resort.

| With the siege | The seed itself | Of 24, not ended |
|---|---|---|
| `63c71f5`: after 5 s | fails | 6 |
| `cc6f659`: after 2 s, and 64 messages a slice | passes | 2 |

Those two were streams 11 and 13, which passed the limit of 400,000 handler steps. A stream is the seed with its `faults` and `operator`
dice drawn from that number instead. We asked whether the limit was the wrong check, since a refused retry counts against it: at `63c71f5` the seed had
448,620 refusals and 180,752 other steps. But with refusals left out it still failed, with four repairs open after the minute allowed, so the check stayed.

A later change of timing made the seed itself pass that limit, 29 s in, while its repairs were each ending. The limit is meant to catch the engine
looping, and it was counting clients that retry every 20 ms through a siege. Each refusal of a handler's request now takes two steps off the count, which
is what one try costs. The minute allowed is unchanged. The seed then passes, and **3 of the 24 streams still fail** (11, 13 and 21): their queued repairs
need more than the minute. No answer is wrong in them, and that application is simply replayed more slowly than it is written.

Fresh seeds, with both easings taken back: 12,000 at `03a52d4`, 10,000 at `2c6814b`, 9,000 at `515632c` and 3,000 at `cc6f659`, with no failure.

## Two easings taken back

Hot rows had gone from 6% of seeds to 2%, and healed links kept their order. The second rested on a wrong belief.
A connection keeps its order, but the courier relays through a former leader and retries after a missed one, so
messages overtake each other with nothing broken. With both restored, seeds 84, 204 and 269 of the first 600 did not end:
a link dropped each early packet and waited 150 ms for its resend. Links now keep early packets, and the first 2,000 pass.

## Found by reading, or elsewhere

| What was wrong | Fix | Not chosen |
|---|---|---|
| Each repair that publishes outdates the plans, so a stream of small ones kept a large plan from ever being ready | Overtaken plans get a bounded turn, and all repairs that waited go before the next | Rebasing drafts on each published repair: no waiting, but a second way to invalidate a draft. Not built |
| The outbox stored wall times. After a leader with a fast clock, a retry was late by the whole error, and, worse, **a key could be repeated after its receiver had forgotten it** | It keeps a stored clock that never goes back | Capping each wait at an hour would have left the second half |
| **A wrong cell:** a call that was rejected gave its serial number back. Its replay drew a later one, so "sold out above number 2" stayed sold out although the repair restored the seats | A rejected call keeps its number. A refused request, which is never replayed into success, still leaves no gap | Recording the number without using it up: the replay would share it with the next action |
| A keep without `seen` covered whatever was asked at that moment | It is refused wherever another question may have been shown | Always requiring `seen` would break every script for the sake of the few that were unsafe |
| **A wrong cell, found by a fault run:** a newly added service took writes from revoked agents until its first directive, and no repair looked for them. A coordinator with the old cluster file could also finish a repair without it | A new partition holds commands until it is directed, and the coordinator stores how many partitions there are before it directs one. The simulator now adds a service in a fifth of its seeds | Refusing at once would fail the first requests after every first start |
| Graves and the replays' index entries never expired | A slow pass deletes them, eight times in a period of retention | An index by time costs a write on each delete and replay, and would miss what is already stored |

## Hot rows

Six seeds in a hundred have rows whose taint never dies out. Before the engine had hints and pacing, a run of 2,000 seeds
with three times as many of those got through 356 in eight minutes. They are still the slowest. A fence only makes
retrying clients arrive in bursts, so such a repair ends when it outruns the traffic, or when one lease covers the tail.
Seed 1233 spent seconds at 200 executions a second, waiting for the coordinator before each call that had no hint.
Counting a real amendment as a hint, tried on the 120 such seeds below 6,000, halved the actions that ran before all
repairs ended (139,699 to 74,777; the worst seed, 28,806 to 9,026).

## Planted faults

`lab/planted-faults/run` at `515632c`, from seed 1, with the first seed that failed.

| Fault | Seed | Caught by |
|---|---|---|
| `clock-restarts` | 2 | `NoSavedWriteIsLost` |
| `counter-overwritten` | 3 | `StateEqualsSerialReplay` |
| `delegate-not-blocked` | 1 | `RevokedAgentsAreBlocked` |
| `doubt-never-backs-off` | 6 | `EverythingEnds` |
| `early-receipt-trusted` | 2 | `StateEqualsSerialReplay` |
| `frontier-ignores-messages` | 1 | `IllegalStateException` |
| `gap-outlives-write` | 462 | `StateEqualsSerialReplay` |
| `guess-holds-nothing` | 101 | `IllegalStateException` |
| `idle-accepts-taint` | 129 | `StateEqualsSerialReplay` |
| `keep-holds-for-ever` | 21 | `StateEqualsSerialReplay` |
| `live-scan-unchecked` | 50 | `StateEqualsSerialReplay` |
| `lost-guess-stands` | 101 | `StateEqualsSerialReplay` |
| `shielded-amendment-lost` | 101 | `StateEqualsSerialReplay` |
| `message-leaves-clock` | 1 | `CausesSortFirst` |
| `new-call-ignores-packets` | 66 | `StateEqualsSerialReplay` |
| `new-call-jumps-queue` | 53 | `StateEqualsSerialReplay` |
| `newcomer-forgotten` | 127 | `StateEqualsSerialReplay` |
| `newcomer-serves-at-once` | 49 | `RevokedAgentsAreBlocked` |
| `old-look-up-trusted` | 57 | `StateEqualsSerialReplay` |
| `old-receipt-trusted` | 16 | `StateEqualsSerialReplay` |
| `packet-taken-twice` | 1 | `StateEqualsSerialReplay` |
| `prediction-lowers-mark` | 1888 | `IllegalStateException` |
| `read-without-quorum` | 6 | `NoSavedWriteIsLost` |
| `resend-on-a-guess` | 168 | `EffectsHappenOnce` |
| `retry-runs-again` | 1 | `NoSavedWriteIsLost` |
| `suspect-receipt-trusted` | 7 | `StateEqualsSerialReplay` |
| `unpublished-draft-is-idle` | 1 | `StateEqualsSerialReplay` |
| `waiting-amendment-is-idle` | 2 | `StateEqualsSerialReplay` |

The first attempt missed four of these in 2,500 seeds:

- `message-leaves-clock` gives a wrong value only if a write lands in a window of milliseconds on a slow clock. Wider
  skew did not produce it. One hot seed failed, but by chance. `CausesSortFirst` checks the rule itself, and a directed test does too.
- `fresh-notice-is-idle` gave no wrong value in any seed, because an idle partition refuses what a notice has overtaken.
  It refused receipts for good over a draft that might yet be withdrawn, which `LiveWritesContinue` saw. Since `3cace37` that refusal is
  retryable, as promise 5 allows, and the fault survived 20,000 seeds. So its patch has left the folder. `ReceiptTest` fails without the rule.
- `lost-guess-stands` and `guess-holds-nothing` need a hint that no amendment follows. After a crash the next leader
  comes to the same amendment, so the simulator now makes up hints.

Two more were planted and are not in the folder, because the simulator does not catch them reliably. Never fencing fails
two directed tests, but the generated traffic is slow enough for repairs to end anyway. Running a waiting call in its
amended form before the amendment is final gave no wrong value, since a later amendment corrects it again. It broke
`why` in one seed of the first 942, and no test aims at it.

A sweep that forgets graves too early is caught by `SweepTest`, and was not by 4,000 seeds: the simulator rarely has a row that
is deleted above the horizon before the sweep runs.
