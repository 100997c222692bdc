# The record check

**Problem.** `lab faults` judges through the product's own decoders and oracle, and has never set two approvers, a webhook or `unpick deploy`.
So a model that wrote none of the product recorded what clients, a provider and a webhook's receiver sent and got, over HTTP alone, and judged that with its own model of three services.
The recorder is a throwaway Python program, kept outside the project.

Seven nodes ran on three cores. Billing had three to itself, and the rest shared four, with a grace time of 8 s. Eight clients asked for 150 skewed requests a second.
An operator revoked, narrowed, planned, stopped, reinstated, unblocked, amended, decided and reopened. Repairs of over 300 actions needed a second approver.
Nodes were killed, paused, stopped, cut off in one direction or both, wiped, drained, and left dead until the cluster healed. All were killed at once, and so was all of billing.

## The promises

The last column names edits to a right record. All 24 were caught.

| Promise | From | Judged by | Spoilt by |
|---|---|---|---|
| What is acknowledged is in the record, and stays | Brief | Each answer against the exported history | Dropping an action |
| A refusal that says so has saved nothing | [API](../docs/reference/api.md) | No action lacks an answer | Adding one |
| A repeated key gets its first answer | [Concepts](../docs/start/concepts.md) | Repeats of old requests, some with other input | Changing one |
| Reads are linearizable, and nothing outside the closure changes at any moment | Brief | Each read and look-up fits a moment of its request, under rulings that could show then | An old value |
| A key goes straight from recorded to repaired, and a plan changes nothing | [Repair](../docs/reference/repair.md) | The same for each live answer, in order | Changing one |
| State equals a serial replay under the rulings, and each re-execution counts once | Brief | Every row, at each quiet point | A row, or a ruling |
| A revoked agent is blocked, until it is unblocked | Repair | Each answer's time against the blocks | Moving a block |
| Each compensation happens once, and the old goes before the new | Brief | The provider's log, and a ledger of postings | A second payment, a lost void |
| Everything affected is listed, and ends | Brief | Listings against the model. Nothing is pending once decisions are answered or steps released | Emptying a listing |
| A status only moves forward | Brief | Listings every second, during repairs | Lowering one |
| No decision is missing or needless, and a receipt is stale only if it is wrong | [Decisions](../docs/reference/decisions.md) | The open decisions against the model | Dropping one |
| Live writes go on, and are fenced only in a repair | Brief | Every request ends. No read is refused | Redating a refusal |
| The feed has every change | [Mirror](../docs/build/mirror.md) | A follower's copy against the export | A difference |
| What an absent service cannot change is published without it | [Outages](../docs/operate/outages.md) | Seven tables against the model, while billing is down | Judging by the rulings before |
| A listing names what is down | API | One in each outage | Calling it whole |
| A large repair shows nothing until two have applied it | [Security](../docs/reference/security.md) | Its orders, and all reads before the second | Dropping or delaying the second |
| Each end is told, signed, under one id | [Webhooks](../docs/operate/monitoring.md#webhooks) | A receiver that fails one request in ten | Dropping or redating events |
| A dead or drained node's replicas move, and a deployment ends, while the cluster serves | [Nodes](../docs/operate/nodes.md) | Waiting for each | The first run's deployment failed |
| A small repair overtakes, counts as the earlier, and leaves the same state. It ends in an outage that it cannot reach | [Overtaking](../docs/reference/repair.md) | Amendments approved just behind revocations. A read may show either repair alone | Leaving its row as it was |
| A flood is refused first, and saves only what it was told | [Overload](../docs/reference/operations.md) | Nobody else is `overloaded` within 8 s. The flood's counter against its answers | A bystander's refusal, or the counter |

**Not judged:** the others' latency in a flood, the brief's sizes (25,000 writes a second, 200,000 readers, 50 services, 30 days), mail, money, patches, labels, MCP, sign-on, attached databases, resumes, restores, power cuts and wrong clocks.

## Runs

| Commit | Seed | Writes | Faults | Verdict |
|---|---|---|---|---|
| `cc9e579c` | 752989 | 59,865 | 10: four outages, two healings, a wipe, a deployment | **The deployment failed.** The other complaints were traced to the checker, and the record was not judged again |
| `da7164b4` | 787575 | 59,193 | 13: three outages, a healing, two wipes, a deployment, all killed | Right at three quiet points. **The fourth was not judged** |
| `da7164b4` | 499758 | 21,755 | 19: an outage, three drains, and kills, pauses and cuts | Right |
| Before `b8e131cf` | 599160 | 12,977 | 6, with a flood. Two overtakings | Two complaints, both the checker's |
| `5d943513` | 602033 | 30,469 | 18: three outages, two healings, a flood, a deployment, all killed. Five overtakings | Right. 53,000 of the flood's 72,000 writes were refused, and nobody else's |

In the first, the checker did not know that [steps wait for open decisions](correcting-once.md), and took a small repair for one that needed two.
In the second, the take-back of a stop waited at `needs-approval`, which the operator never gave. It had no limit and no holding question, which leaves a relapse.
In the fourth, the model expected a row before it was made, and took every `overloaded` for an early one. Two bystanders had got it after 8.3 s, on a machine with six times too few cores.

## What was found

| Find | Root |
|---|---|
| No cluster with a connector could deploy, or be joined | The connector's type was written as a YAML tag, and lost. `DerivedFilesTest` now carries each kind of setting through |
| An election made a small repair wait for a second approver | It is with [that feature's other finds](two-approvers.md#where-it-met-other-features) |
| A plan drafted in an outage paged nobody | It stays at `drafting` |
| `unpick decision` exited 0 though it had only made a plan for two | It dropped its repair's exit code |

**Refills.** A wiped node was killed three times while it was refilled, with a repair and a peer's restart in between. It kept what had arrived, and as the only survivor it gave the same rows.
A history file that was damaged by hand after it had arrived and been checked was installed as it was. Like any later rot, it was found when it was read, and stopped the replica.

## Following the manual of 0.7.0

A second recorder has since taken the first one's place: three to nine nodes, several operators at once, money, limits and resumes. At 0.6.0 it failed on every seed, since it followed the manual of 0.5.0.
[This patch](patches/record-check.patch) changes its rules. A model that wrote none of the engine made it.

| The manual says | The rule now | Spoilt by |
|---|---|---|
| A sum that somebody has named stays | The operator names a higher one when it is refused. A repair that ends past every named sum is wrong (new) | `named` |
| An action in doubt has the right values, but for those that its author cited | A quote keeps its first answer only if it cited the very value that it read | `quote` |
| A take-back and a follow-up count against the first repair's approval | An approval may also be noted on that repair, once, with the same time and author | `again`, `elsewhere`, `later` |
| Past a limit, a repair needs approval again, even after `done` | That is the one way back from `done`, and it must show a total past its limits. What is paid before the approval must fit them | `back`, `within`, `ahead` |
| `repair.done` is told again after another approval | One id, and one more for each such wait | `retold` |
| A relapse keeps its last released results | History says which requests are held with no results. Each must have been undone, be in doubt, and come from a repair that counts relapses. At a quiet point somebody must have kept it (new) | `held`, `unkept` |
| `keep` and `leave` give `kept` | Nothing else does, and an action that is kept in doubt is not `re-executed` (new) | `unasked`, `unleft`, `keep`, `word` |
| Money counts from what the receiver holds | Each of a cost's largest payments starts from a sum that the provider held, or was about to (new) | `holding` |
| After a loss, a person says what the receiver holds | The operator answers `holding-unknown`, and about half of `maybe-sent`, with `holds` | The provider's books, as before |

All 41 edits were caught, each by its own rule, in the record of seed 660234. `missing` now empties every quiet point's decisions, since the first may have none.

| Seed | Settings | Writes | Repairs | Faults | Verdict as it ran |
|---|---|---|---|---|---|
| 917405 | The defaults | 11,930 | 287 | 21 | Wrong: an approval noted twice. That rule was not written yet |
| 905677 | `SHAPE=split` | 12,286 | 263 | 21 | Right |
| 527362 | `SHAPE=free` | 13,556 | 298 | 21 | Wrong: a later sale should have been rejected. An earlier sale was held as a relapse, and the model had no relapses |
| 660234 | The defaults | 13,337 | 233 | 23 | Wrong: two bills. The new rule for held calls took a revision's offered input for that of its kept run |
| 698164 | `SHAPE=split` | 13,959 | 218 | 23 | Right |
| 839667 | `SHAPE=free` | 12,511 | 202 | 23 | Right |
| 830326 | `SHAPE=split ISLAND=ord PHASES=2 SLOW=resume` | 8,646 | 149 | 13, with four resumes | Wrong: `repair.done` under four ids. Each resume had asked for a new approval, which the recorder saw only on the repairs that it paid for |
| 745828 | The defaults | 13,491 | 272 | 26 | Right |

No seed was run twice. All four failures were the checker's, and each of those records is right under the mended rule. For 527362 the hold had to be marked by hand, since it was not recorded yet.

**Still not judged:** that every relapse *is* held, which `verify` checks; what a plan shows before it is applied; when the gate lets effects out; forks; and sign-on. After a resume, 117 effects were left with a person, and are not compared.
No run had a call that was kept while held at another input, so that rule has not been exercised.

**Read, and tried on the test kit.** A plan's forecast [went stale](one-source-for-figures.md#a-forecast-follows-the-outbox) in three more ways than the known one. Of seven sequences of outages and plans, [one passed the gate](effect-gate.md#what-stays).

## A second reading, and fresh seeds

A model that wrote neither the engine nor the patch read each changed rule against the manual, and planted all 41 edits and three of its own in a fresh record.
One of its own passed: a repair that goes back from `done` by showing a limit that nobody gave. The rule took the limit from the engine. Now a limit below the least default must come from an order, or be a take-back's.
The first form of that rule lacked the take-back, and failed the right record of seed 257912.

Still lenient: a payment that either of two waiting repairs could have made is held to neither's limit, and nothing demands that `repair.done` is told again.

| Commit | Seed | Settings | Writes | Repairs | Faults | Verdict |
|---|---|---|---|---|---|---|
| `c9a8163f3` | 526274 | The defaults | 13,183 | 224 | 19 | Right |
| `c9a8163f3` | 310685 | `SHAPE=split ISLAND=ord PHASES=2 SLOW=resume` | 7,907 | 131 | 8, with three resumes | **Wrong, and the product's:** two bills stood whose orders were lost |
| `c9a8163f3` | 257912 | `SHAPE=free` | 12,195 | 180 | 18 | Right |
| `45e104a3b` | 884289 | `inv` resumed | 8,136 | 135 | 11 | **Wrong:** two payments were made twice |
| `45e104a3b` | 498243 | `bill` resumed | 9,679 | 82 | 14 | **Wrong:** calls never ran, and a repair never ended |
| `6bd414ad4` | 967979 | The coordinator resumed | 7,559 | 94 | 11 | Right, but values are not judged after that |
| `6bd414ad4` | 502381 | `SHAPE=split DEEP=1 TWO=100` | 6,894 | 93 | 15 | Right |
| `823ae7737` | 131542 | `bill` resumed | 9,050 | 115 | 13 | Right |
| `823ae7737` | 837262 | `inv` resumed | 8,332 | 143 | Three resumes | Wrong as it ran, and the model's fault: a reader that ran again saw a cut-off leader's write |
| `823ae7737` | 824997 | `ord` resumed | 8,884 | 142 | 10 | **Wrong:** a new call was out of order, 22 decisions were needless, and serial numbers came twice |
| `8685cb217` | 361468 | `SPIN=2000`, slices of 5 s | 10,901 | 136 | 16 | Right |
| `4cf81f8f6` | 529590 | `ord` resumed | 8,175 | 119 | 10 | Right |
| `4cf81f8f6` | 885393 | The defaults | 11,827 | 163 | 16 | **Wrong by the rule, and open:** see below |
| `4cf81f8f6` | 91523 | `inv` resumed | 7,975 | 129 | 10 | Right |

In seed 310685 the survivor had been the leader when it was cut off, and went on appending for 0.7 s while the others elected one. The resume dated the loss from the end of that tail, so nothing looked for the calls of the first 0.4 s.
The simulator had resumed only from prefixes of a log, and so could not meet this.
Most later finds have [that root](resuming-from-a-replaced-leader.md). One double payment came from [a second loss](bugs/second-loss-hides-the-first.md#a-refused-charge-sent-again-in-two-histories). No seed was run twice.

The model learnt three things from these runs. A cut-off leader's run of a request may stand in place of the one that was answered. A later repeat may find that run. And a reader that is run again may see its write.
In 824997 one payment was missing too. The recorder had answered `happened` from a look that was two seconds old, before a take-back left.

In 885393 a take-back asked for EUR 43.16, was given that limit, and moved 47.96. The rest was a refused deposit, which an operator had meanwhile answered with `send`. The rule was right: a `send` was a permit of its own, and went into no account. Now its money is claimed like any other move's, unless that move has been paid for, as when a refused or bounced refund is tried again (`PermitsTest.moneyThatAPersonSaysToSendCountsTowardsTheLimit`).
It still adds nothing to the count of effects, since a plan's count leaves out what awaits a decision, while its money includes that.

## The outside scripts

Of 405, on cores that were several times overloaded:

| Commit | Run | Right at once | The others |
|---|---|---|---|
| `c9a8163f3` | 246 | 236 | K4, K7 and N1113 take steps that the manual now refuses, and their replacements are right. K15 and N1020 lacked a tool, and K37 and N1602 ran out of time: each was right in a second run. N1513 found [a bug](bugs/N1513-python-decides-part.md). K42 is known. **K41 was wrong,** also on `4cf81f8f6`: its turns took 20 s and more, and no value had switched after five |
| `3773b01ce` | 38 | 36 | N16 broke before its trigger, and was right on `4cf81f8f6`. N12 passed a limit of 400 s, and then ended right |

The other 121, all numbered below N116, were not run.

## After 2059eb325

A model that wrote none of the product ran all this, on about four crowded cores. [The patch](patches/record-check.patch) has its changes and its two new scripts.

| Promise that the manual has gained | Judged by |
|---|---|
| A payment leaves once, though a partition and the coordinator are resumed together | `ISLAND=ord,coordinator`. Only the provider's log is judged there, and not values |
| No status falls after a loss | A loss now excuses only its own partitions' listings |
| Money that a person says to `send` counts towards `--max` | The rule that had failed seed 885393, unchanged |
| A partition that a repair does not touch stays right through failovers and resumes | `PARTS` of 4 to 8 |
| A counter is right after any number of repairs | `counters/fuzz`: adds, sets, guards, deletes and look-ups against a serial model, under kills |
| An erased key has no row, gets no repair's step, and shows in no listing, feed, webhook or log | `erase`, amid open decisions, a plan, a racing repair and kills |

**Not judged:** the date on which erased bytes are gone, how long the seal makes writes wait, `unpick upgrade`, and `verify`'s late start.

| Commit | Seed | Settings | Writes | Repairs | Faults | Verdict |
|---|---|---|---|---|---|---|
| `2059eb325` | 275852 | The defaults | 12,641 | 271 | 23 | Right |
| `2059eb325` | 578458 | `SHAPE=split` | 11,591 | 254 | 21 | Right |
| `d6cb21d5d` | 905167 | `SHAPE=free` | 11,625 | 246 | 20 | Right |
| `d4fd5697d` | 422781 | `ord` and the coordinator resumed | 7,078 | 108 | 8 | Right |
| `a0f15ed49` | 478750 | `ord` resumed | 8,408 | 151 | 10 | Right |
| `33df7ed72` | 56011 | `SHAPE=split PARTS=6` | 12,356 | 161 | 22 | Right |
| `7705226f8` | 919678 | `inv` resumed, `PARTS=8` | 8,241 | 143 | 11 | Right |
| `f6cdad122` | 873473 | The defaults | 12,392 | 231 | 18 | **Wrong.** Fixed in `0bdcc5d89` |
| `f6cdad122` | 965492 | `SHAPE=split PARTS=4` | 12,000 | 158 | 21 | Right |
| `f6cdad122` | 749372 | `ord` resumed | 7,348 | 159 | 10 | **Wrong by the rule:** a serial number came twice |
| `2059eb325`, `d00d9370c` | 486241, 389975 | `counters/fuzz` | 26,145, 14,039 | 112, 89 | | Right |
| `39843130c` | 356117 | `erase` | | 13 | 2 | Wrong by the script: four steps left for erased keys, in the phase that answers `send`. By reading they were refused live effects, which the manual then allowed. `f6cdad122` leaves those |
| `f6cdad122` | 709049 | `erase` | | | | Right |

In 873473 an approved repair had reversed a fee, and still owed the new one of EUR 29.30. A reinstatement dropped that, and was stopped. The fee then left within the first repair's approval, but the take-back's cost counts it too:
EUR 77.37, past its `--max` of 48.07. No money left unapproved. The rule is unchanged.

In 749372 a leader gave number 102 to an action 8 ms before it was cut off, and its successor gave it to one that the resume then lost. That is a known issue, and `history-lost` is meant to list such numbers.
The recorder does not keep that list, so **whether it was listed is not known.** The rule is unchanged, and should come to demand it.

### Fault runs and the demo

`lab faults --only service-down,kill,restart` was right at `f6cdad122` (seed 59776910284728).

| Commit | Run | Verdict |
|---|---|---|
| `2059eb325` | Seed 80746194305569, with CI's options | Right |
| `2059eb325` | `--restores --rate 500 --scale 0.02`, seed 158377631504583 | Right |
| `f6cdad122` | `--rate 500 --scale 0.02`, seed 113106589715245, 21 faults | Right |
| `a0f15ed49` | The retail demo, from a fresh clone | Right |

### Upgrades

Those from 0.6.0 had the defaults. The others had 400,000 actions and 300 writes a second.

| From | To | Seed | Verdict |
|---|---|---|---|
| 44460707 | `a7672bac1`, `33df7ed72` | 37787773, 277192362 | None. The script could not approve 0.6.0's decisions, and is mended |
| 44460707 | `33df7ed72` | 2732511752 | **Wrong:** the oracle called 159 holds of that release wrong, as `verify` would have. Every other count was 0. Mended in `b4504f48b` |
| 44460707 | `6d2965e0a` | 198021695 | None. Under 0.6.0 the last repair became a plan again, and the script waited for it. **So no run from 0.6.0 has been right** |
| 63cfa9c3 | `b4504f48b` | 62011455 | Right |
| eb0069d9 | `b4504f48b` | 11470135 | None. Under 0.4.0 a repair ended before it could be stopped |
| eb0069d9 | `f6cdad122` | 2301115052 | **Wrong by the check:** six undone refusals got their mark from the redo. The oracle accepts that since `7d3bc31e0`. Not run again |
| c61fad5d | `b4504f48b` | 172337280 | **Wrong:** the redo revised 137 actions a second time, with the right values. Mended in `7d3bc31e0`, and not yet seen to pass |
| 54952cf | `b4504f48b` | 237657911 | **Wrong by the check:** three bookings that were in flight awaited a decision. That release's marks prove nothing, so the upgrade counts as a reboot. The manual and the check now say so. Not run again |

### Seeds

That is 4,780 fresh seeds, of the 10,000 that were asked for. Each of the three failures passes now.

| Commit | Seeds | Failures |
|---|---|---|
| `2059eb325` | 3,100, and 100 of `--losses` | 53433095141: a needless relapse, the engine's. 112641028549: [the check's](replaced-tests.md#a-second-reading-after-2059eb325) |
| `d4fd5697d` | 40 of `--restarts` | 223831168323: the check's |
| `d6cb21d5d`, `a0f15ed49`, `33df7ed72`, `f09d0659e`, `cade97109`, `f6cdad122` | 100 each | None |
| `9f685bb26`, `0b5e3e1c1`; `dc50e5af8`, `d5b91b6cc` | 100 each of `--outages`; of `--payments` | None |
| `a0f15ed49`, `7d339aa97`; `a7672bac1`, `65d49e237` | 100 each of `--overtaking`; of `--mistakes` | None |
| `7705226f8`; `909ae7b63` | 100 of `--losses`; 40 of `--restarts` | None |

At `d96ce775c`, 10 of 6,415 fresh seeds from 190548544968 failed. Three faults of the engine after a loss and one of a check are fixed. The other six are in the [known issues](../docs/known-issues.md).
On that commit the record check was right for 873473 and for two fresh seeds: 281217 with `SHAPE=split`, and 692088 with `SHAPE=free`. K42 was wrong: a rejected request waited 40 s.

### Scripts

N3001 to N3010 were right. K41 was right in both cases on an idle machine, at `2059eb325`. Of the earlier ones, 74 scripts of 47 bugs were right, at commits up to `7705226f8`. They are N1 to N43 but for N14, with K10, K22, K30, K34 and K39. **88 bugs' scripts were not run,** from K9 on in their list.

| Script | At first |
|---|---|
| N14 | Right in the 12 restores that it made in 600 s, of 15 |
| N16 | Broke before its trigger, on a sleep of 3 s. It now waits, and was right |
| N20, N21 | Broke, since a restart waited over 120 s for a start cache. The cache's key had included the blocks that the jars take, which grow when a copy is written back. That is mended. N20 broke once more, on a build's first cache. Then both were right |

### Planted faults

57 were new since 44460707, or had other lines. With `compensation-does-not-wait`, they were planted in `2059eb325`. All 46 that name a test were caught, and the simulator caught five. That includes four of the six that had not been seen caught.

| Not seen caught | Seeds that it got |
|---|---|
| `hold-at-withheld-results`, `switch-writes-its-copy-back`, `twin-elsewhere-missed` | 27, 9 and 18 |
| `write-spoils-a-switch` | Three. Seed 132 no longer catches it |
| `compensation-does-not-wait` | It was stopped in a slow seed, and its output was lost |
| `cluster/compensation-under-new-key`, `cluster/moved-booking-voided` | Not run |
