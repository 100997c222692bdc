# The promises, checked from outside

The repair engine, the consensus library and much of the outbox were replaced at once. This check was made by someone who wrote
none of them. [Fault checks](fault-checks.md) lists each promise with its field in `lab faults`. Those fields have two weaknesses:
the oracle reads the stores through the product's own decoders, and takes read points from the product's record.

## A second checker

So a throwaway recorder drove a small shop over HTTP: look-ups, a read-modify-write chain, calls, voidable bills and cited reads.
It revoked, planned, discarded, stopped and reinstated, one repair at a time. Its checker had its own model of the shop, and saw only
the requests, the answers, the provider's log, and the exports and listings at the end. It was in Python, and is not kept.

| Promise | How it was judged | Result |
|---|---|---|
| 1. Nothing acknowledged is lost | Each acknowledged action is in the exported history once, and no request is there without an answer | held |
| Reads are linearizable, and look-ups current | Registers in rows under repair; the price that each order answered, against the times of the writes | held |
| A retry gets its first answer; a refusal has a reason; a blocked agent saves nothing | Every answer, and repeats of old keys | held |
| 2. Nothing outside the closure changes, at any moment | No read misses a row, or sees another field changed. Sound orders are never listed or voided | held |
| A plan changes nothing, and a repair that is done shows | Each amount read is right under rulings that could be visible during that read | held |
| 3. Calls, re-executions and compensations happen once | Every final row against the model. The provider never holds two bills for an order | held; but see the mails below |
| 4. Everything affected is listed and ends | The listings against the model, and the decisions against the cited reads | held. `lab faults` alone watches statuses meanwhile |
| 5. Live writes continue | No sound row is refused as under repair, and every write is answered | held under faults; **broken under load**, below |

It caught each of 12 edits to a record, and three planted faults: `row-vanishes-meanwhile`, `frontier-ignores-messages` (as a hang)
and `compensation-under-new-key`. It missed the last in a first run, in which nothing was voided.

## Fault runs

All were right but the last. Single machines had 8 cores, or were a busy shared one. "Hosts" are three virtual machines with real partitions, pauses and power loss.

| Commit | Recorder | `lab faults`, by seed |
|---|---|---|
| `1ed1192` | 2 with signals | 232913288298586 |
| `93d4633` | | 155563292162911 (five replicas) |
| `f31b2a1` | 2 on hosts | 182535401537767, 104870764781410, 274453913239471, 183030194860567 (moves) |
| `233bed1` | 2 on hosts | |
| `24346cb` | 2 on hosts | 44904981098165, 55392963640860, 158731701977051 (moves) |
| `53e37c6` | 2 with signals | 224745948575768; **162883831346677 was wrong** |

That one's machine was released before its counts were read. [The search for it](wrong-fault-run.md) found three causes that it may have had.

With `--scale 0.05 --partitions 3 --kill-every 4`, `app exchange --seed 6` and `app insurer --seed 5` were right. Their 84 nodes needed
`--node-memory 192m` to fit 32 GB, and the insurer also `--rate 5000`. Three runs before those ran out of memory, and have no verdict.

## What load found, with no fault at all

These are `--shape compact --warm-up 0` on 8 cores, which 25,000 writes a second nearly fill. No fault run or seed is that busy, which is
why none found them.

**Messages starved.** A leader took one message for each request, and a request has up to 1,024 commands. Once clients retried, the answers
to look-ups queued until their requests had timed out, which caused more retries. One `queue` run lost 29,428 writes to `unavailable` after 90 s, and one
`fan-in` run 119,146. Both were reported as right. Repair messages share that queue, so `app insurer` all but stood still in three runs of three.
Now a request earns the messages one turn for each 8 commands. In three such runs no look-up timed out, and the repairs ended in 466 to 1,122 s.
Writes still gave up there, from plain overload. The first guesses, a stuck client and a narrow pace, were wrong: a heap histogram with
80,000 waiting requests led to the cause.

**A correction joined two unrelated mails.** Effects of one kind and reference were paired as old and new. A mail's reference is only its
recipient, so a family was told that a claim was denied for want of visits, when it was approved and another was denied (seeds
216629389107207 and 92264421557984; 156172196873692 had the same counts broken). The simulator's checker held the same rule as the engine, and the benchmark's noticed only because it
could not decipher the text. Now corrected kinds move only between exact twins. The provider's check no longer orders a new mail after
the corrections of others. Only a unit test holds the new rule, since the benchmark shows the fault in some runs and not in others. After the fix the second seed was right, and so was the
first at `--rate 15000`, as it had been before. At the full rate it was stopped before its check.

**Open: `tpcc` does not finish**, at 25,000 writes a second in 25 minutes, or at 5,000 in 14. Most stack samples of its partition
were in `Shelf.forEachUncommitted`: each live scan passes over all uncommitted rows. The node then reports a sound handler as stuck.

`lab bench` called those runs right. Writes that give up now count as `unserved_writes`, which must be zero.

## Checks that had been changed

| Check | Verdict |
|---|---|
| Comparing replicas | Weaker: it no longer read revisions, only their index. Restored |
| `RandomOutboxTest` | Weaker: an effect could stand twice for a while. Restored, with a second set of stories in which nothing can move |
| A repeated correction, now caught before it reaches a provider's account | As strict. What counted as wrong there counts as a duplicate, and every other request takes the same path as before |
| The scan's bound, `Excuses`, `TpccRepairTest`, the slip in `BlockAndDraftTest` | As strict |
| The amounts in `manyBadAdds` and `smallChanges` | The same boundaries. They avoid sales that would now pair with a revoked add |
| The oracle on an action that is too large, a row from before a field, and a fix by hand that an earlier repair dropped | It takes the engine's word for these new rules |

## The check before the release

A second outsider made this one, after the log, the links, the replicas' threads and the repair queue had changed again.

### What no fault run had met

The operator of `lab faults` never narrowed, stopped, unblocked or amended, and nobody read the feed. Two clients now do, and each judges from its own
requests and answers, without the stores or the oracle.

| Promise | Check |
|---|---|
| A narrowed revocation takes only what it names, and blocks all the same. A stopped one takes nothing | `wrong_precise_repairs`, `writes_while_blocked` |
| After an unblocking, new work stands and old work stays undone. An amendment undoes, or gives the new value | `wrong_precise_repairs`, and now the oracle |
| A page of the feed that has caught up has all that was acknowledged, and never goes back | `wrong_feed`, on each partition's register |
| A cursor outlives leaders and restarts. The feed has repairs, and no plan | `wrong_feed`: no reset, and the copy equals an export at the end |

Two planted faults show that they can fail. `key-prefix-ignored` gave 15 `wrong_precise_repairs`, and the oracle found nothing, since it takes
the ruling from the record. `feed-skips-deletions` gave 569 `wrong_feed`. That run and one other also counted a lost order, which was this check's mistake: two
operators approved one plan, and a second approval leaves no record. Only one does now.

No fault run has patches, upserts, queries, rights for single handlers, `why`, the alerts or PostgreSQL. The simulator and plain tests hold those.

Drafts go to the store only past 32 MB, which no ordinary fault run reaches. So four runs had a build that logged it. It happened in each, and all were right.

| Run | Seed | Faults | Actions repaired |
|---|---|---|---|
| `bench night --scale 3 --partitions 1 --kill-every 3 --rate 2000` | 169377154305484 | 100 kills, 118 restarts of a service | 1,059,489 |
| `faults --scale 2 --only kill,power-cut,pause` | 213959095581216 | 34 | 725,818 |
| `faults --scale 0.2 --shape tidewell`, with the limit at 20 KB | 127662556093869 | 141 | 279,409 |
| The same with `--shape shared` | 45311649844849 | 64 | 596,417 |

### What it found

**A restarted node hung for good** (seeds 181781775043099 and 100304062616241). Replicas had begun to open on virtual threads. One that loads a class is pinned to
its carrier, and all carriers waited, through a jar's lock, for the monitor of the JDK's list of cleaners. That monitor's next owner was an unmounted thread, which had closed a file.
Replicas and the warm-up now have platform threads. Requests and connectors still use virtual ones, as in 0.3.0. They could meet the same fate if all carriers loaded classes
at once, which no run has shown.

**Every node refused the start cache**, which is why so many classes were being loaded. Nodes had been given another `TypeProfileLevel` than the process that makes the cache.
A node runs without it, so nothing failed. Its complaint now counts as an `internal_errors`.

**The result of `run` depended on timing** (seed 765398086486). If the same plan also removes the reason why an action fails, its last run stands. But a draft that had
already been made with the later code was kept, since its own reads still held. `RunOnLaterCodeTest` gives the two decisions in either order.

**A narrowed revocation undid sound work** (seed 280282868315225, on separate machines). Five rows of twelve agents, written and acknowledged just before the
order, were cancelled as slips. A slip was any request dated after the coordinator's time of the order, and the hosts' clocks were some milliseconds apart. The oracle
had the same rule and agreed. Only the client that judges by its own answers saw it. An order with an end or a filter now first asks each partition for the time of its last action,
and is dated after them all. With one host's clock 2 s ahead, 14 agents were then right (seed 65955034320500).

That leaves a partition which does not answer in half a second, and an agent that a plain revocation had already blocked. Plain revocations do not ask, so that they
block at once. A later cut also lets more slips stand on a partition that is cut off and whose clock is behind. [Both were closed later](dating-a-revocation.md).

### Checks that had been changed

| Check | Verdict |
|---|---|
| `UnaffectedValues`, on writes to restored rows | Weaker than needed: it excused a write to any missing row. Now only to one that the repair has restored (`ComparisonTest`) |
| `RevokedAgentsAreBlocked`, after a discarded plan | Right, if no revocation can come into force after its unblocking. That was taken on trust, and is now checked (`RevokedAgentsAreBlockedTest`) |
| The oracle on a patched fact that is paired as a fix by hand | Two rules had been added for it. The one that ran no code is gone (`PairedFactTest`) |
| The oracle on a kept fix by hand | As strict. This check extended it to a plan that also amends the action (seed 673942801853), where only the cause on record differed. Nobody else has reviewed that |
| The oracle on adds that 0.3.0 had taken back | Exact, but nothing held it so. `StoredLedgerTest` now fails if it is widened. Such a fix does count twice, as the changelog says |
| The oracle on upserts and queries | As strict. A query has nothing to keep, and those who cited it are judged by their cells |
| `HeapWatch`, after full collections that left room | A heap that was filled and freed at once still stopped its process, in 10 of 10 tries with each of the three collectors |
| The links' TLS, and the shared log's token | Read only. Nothing was found |

### The last runs

On `1c10ba7b`, with fresh seeds, each on a virtual machine of 8 cores. All that ended were right.

| Run | Seed | Faults | Writes | Repairs |
|---|---|---|---|---|
| `compact`, 4 minutes | 275570240868258 | 68 | 579,735 | 117 |
| `compact`, five replicas, 3.5 minutes | 227766188198073 | 47 | 238,235 | 111 |
| `tidewell`, 4 minutes | 229830959750420 | 137 | 434,995 | 101 |
| `tidewell`, 3.5 minutes | 185269198906013 | 101 | 390,204 | 68 |
| `shared`, 4 minutes | 257752560824200 | 67 | 585,884 | 194 |
| `shared`, TLS, 3.5 minutes | 60745341538917 | 67 | 519,701 | 186 |
| `compact` on three hosts of 4 cores, TLS, 5 minutes | 517451371217 | 4 partitions, 6 power losses (3 of all at once, 1 with a wiped disk), a pause | 612,058 | 298 |
| `bench night --shape tidewell --scale 2 --partitions 1 --kill-every 3 --rate 2000` | 231586306511857 | 94 kills, 62 restarts of a service | | One of 706,936 actions, in 280 s |

The last was first tried with `--shape shared` and `--scale 3` (seed 10442384321485). There every restart takes all nodes, and it was stopped unchecked with a quarter drafted.

The simulator ran 130,000 fresh seeds: 10,000 each from 587313889206, 582385738743, 120277442670, 404153314578, 260149110840, 7230698905, 538890435068, 630289546610,
933669221991, 929579096120, 51549547760, 22382394951 and 929039627243. Ten failed, none with a wrong value or a lost write.

| Seeds | Failure |
|---|---|
| 587313897522, 933669225163 | A needless question about a patched fact whose input had been replaced, once its parent offered another. Mended in `d6163182` |
| 630289549120 | `LimitsHold`. One repair's void of a booking reached the provider after the next repair, a reinstatement, had made that booking right again. That one was over its limit, so the new booking waited, and it listed the old as compensated. The void had left before that repair was published, and was counted in every listing that was open when it ended. It now counts only in those that it left for (`CompensationTest`) |
| 582385743714, 120277451321, 404153322491, 260149117412, 538890436369, 538890438047, 929579103423 | **Open.** `WorkIsLinear`, one seed in 19,000, [as before](what-bounds-a-repair.md#work-that-is-not-linear) |

The engine changed in two small places after that. On `d6163182`, CI's fault run was right (seed 141612200040086), and of 28,000 fresh seeds only 595660977401 and
325380884663 failed, both `WorkIsLinear`. They were 7,000 each from 595660971955, 662621676013, 325380878654 and 247339671617.
