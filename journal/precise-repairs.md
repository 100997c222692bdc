# Precise repairs

An agent had been wrong in 15 of 120 requests. Revoking it planned four times the damage, and nothing could supply the right prices or mend a
handler's work. Three rulings were added, under the rule that an ordinary revocation must not pay for them. The options marked "not built" were
rejected by reasoning, and have no figures.

## Where a revocation ends

A revocation covers whatever slips in after its order, for ever. That was harmless while the agent stayed blocked. Once it can work again, the next repair to
visit its new work would cancel that.

| End it at | |
|---|---|
| The time of the order to unblock (not built) | Clocks differ. A slip dated after that time would come back, and a new request dated before it would be covered but never swept. |
| The furthest clock that any partition has reported, when the unblocking is done | Chosen. All have reported since they blocked the agent, so that is above all its actions. A partition moves its clock past it on learning of the unblocking. |

So unblocking is a repair, though it changes no value, and it waits for a partition that is down.

## A million verdicts

A repair's verdicts were in its one stored record, in every view of it, and in a brief that was sent whole each time that it grew. Amendments are now pages of up
to 10,000, and each page counts as one ruling. The frontier already waited until every partition had all rulings, so that rule did not change. A brief is what
a partition lacks, up to one page.

The partitions first held their verdicts in a map, as they did decisions (6bc56659). At 100,000 a node, that was about a fifth of the 80 MB that the plan took. Jobs
now read them from the store, which costs one look-up for each action judged, and only in a repair that has verdicts.

Taking a repair back is still one step of the coordinator. That is why one of over 200,000 amendments cannot be stopped.

Two things that looked like the cost of amending were not:

- Nodes of 512 MB stopped at 400,000 to 700,000 lines, with a full heap. A limit by memory was written. Then a histogram showed 185 MB live, and the collector's log
  showed why: [the heap's watch](full-heap.md) took one full collection for the end. The limit was dropped.
- The audit export, the worst gap between small and large, did not end in 300 s, and exporting 900,000 rows took 79 s. Eight pages came at once and each later one after
  30 ms: the pacer remembered the repair's slow commits, and reads never measured again. Forgetting that after a second made them 76 and 16 s.

## What a patch leaves behind

| | |
|---|---|
| A verdict to `run` each action with today's code (not built) | Every action gets a revision and is listed, whether or not it differs. Calls that a later repair creates would run the faulty code. |
| A standing rule in the service's partitions | Chosen. An action that comes out the same has no revision, and later repairs still find its code. |

The price is that a record no longer says which code made it. So a patched action never takes the shortcut "same input and reads, so the same results": work that
was revoked during the patch and then reinstated would come back faulty. An action that only reads other cells does get a revision, since later repairs go by its reads.

The first version ran a patched fact again only if its old reads still held, and otherwise asked. The simulator failed five seeds in 700. Whether those reads held depended on
whether an earlier action had been drafted yet, and the new run's draft did not depend on them. Now the repair that patches a fact always runs it.

There is no index by handler, since every live write would pay for it and old history would lack it. Reading the headers of a million records and running each
handler again takes under 4 s. The headers are read on the partition's thread, in slices, because workers have no ordered read of the log.

## How long they take

Seconds for the whole command, of which about 0.8 is starting it. One run, on a virtual machine of 8 AMD EPYC cores with three nodes of the
default 512 MB and no live traffic. One handler in three partitions had inserted a million rows under 50,021 keys. The rows were then checked against the file.

| | Size | s |
|---|---|---|
| `amend`, to a plan | 100 lines | 1.5 |
| | a million lines, a tenth of them undone | 34, and 8.5 to apply |
| `patch`, to a plan | a million actions, of which 10,000 differ | 4.5, and 1.2 to apply |
| `revoke --key-prefix`, to a plan | 1 in 450 of the agent's million requests | 3.2 |
| `unblock` | | 1.7 |
| `why` | to one of a million amendments; with `--sources` | 1.1; 0.8 |
| `export audit` | of those amendments: two million lines | 76 |

A filter does not shorten the search: a revocation still reads all the agent's requests from `--since` on.
