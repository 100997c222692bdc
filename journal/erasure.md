# Erasure

Later changes are in [eras](erasure-eras.md) and [when an erasure is gone](erasure-gone.md).

## The problem

In a pilot, a customer was deleted at her request, and a later repair mailed her. Another undo brought her contact back. Her history also stayed readable, and nothing said when it would be gone.
[History in slices](history-in-slices.md) makes records leave on time. This adds the order, and removes what else had the key.

## The design

**An erasure is an action**, `$erase`, that deletes all rows under a key. It has a position, so the promise needs one more sentence: in the serial replay, an erasure leaves its key with no row.
The oracle does just that. The engine visits the action whenever a repair has drafted something earlier in that key, and deletes whatever rows the draft has.
Earlier actions are still replayed, so their calls to other keys are repaired as ever. Their outside steps are left, their values are blanked in answers, and their bytes go when the slice expires.

While a partition has no erasure, each hook asks one cached register, and reads no store.

| Option | Why not |
|---|---|
| Rewrite the history's files without the key | Other keys' repairs need its actions, and every slice, snapshot and backup base would be rewritten |
| Encrypt each key's values, and destroy the key | Every write and replay pays, whether or not anybody is erased |
| Freeze the key's history | The result would depend on whether the repair or the erasure was ordered first |
| Ban the key for ever | A list of banned keys, or of their hashes, is personal data that never expires |
| Send the keys in the revocation log | That never expires either |
| Let `$erase` scan its key | Only scannable tables record ranges, and the others' live writes would have to pay for that |

**The coordinator keeps the keys** until history has expired and no restore can go back before the order. A partition reports the last order that it has, and obeys nothing until it has them all.
So a loss needs no code of its own, and a restore only copies the later orders.

**In an attached database the journal is stripped**, since a filter in every undo, and a journal that an idle database never expires, would both have stayed. The feeder does the deletes itself,
and reports nothing after them until the partition has dropped the rows' cells. Otherwise a row that is inserted again at once would lose its cells.

## What still had the key on the date

`ErasureTest` searches the stores on the date. A one-off run gave the simulator's keys a marker, erased them all at the end of 120 seeds, and did the same in the 26 whose history no open decision held.
`lab/erasure/run` searches real files: ten hours after the order 46 of them had the customer, and on the date none. With no traffic it was 43 and none.

| Where | Now |
|---|---|
| Everything, in an idle cluster: history ages by the partitions' clocks, which only requests move | A partition with an erasure moves its clock each hour |
| Counter marks, which never expired | They are swept with the tombstones |
| A row's readers, which last up to 13 days past expiry | The date allows for that, where a table is looked up |
| The coordinator's verdicts, with inputs and reads, and its saved reports | Blanked when an order's keys are deleted |
| An attached partition's aliases and lists of children | Swept daily while it has an erasure |
| RocksDB's tables, until they happen to be compacted | Compacted on request |
| RocksDB's manifest, with the first and last keys of old tables | Filled until RocksDB starts another. Its size cannot be set from Java once it is open |
| The log's last segment and the shared log, in a quiet group | Ended on request. The request counts up for a day, so that each group has entries to take snapshots after |
| Key prefixes in revocations | They stay, and the answer says so |

## Wrong guesses

- A partition took whichever order the coordinator sent next. After losing two, it took the second on the strength of a report from before the loss, and never got the first (seed 83 of `--erasures`). The mandate now names the order before.
- A plan promised a refund that the repair then left. It now counts such an effect as dropped, and its money as left undone.
- After a loss, each request that may have run before has its key erased again. Each also made the others wait for that, so a backlog drained one request to a batch (seed 7027). Those no longer wait.
- `send` on a group of refused mails sent hers too. It now leaves hers.
- Verdicts were blanked as soon as their actions expired, and `verify` then replayed those with blank inputs (seed 40092). They now last two days more.
- `why` of an erasure followed a row that an earlier repair had added to it (seed 40306).
- `verify` called a repair incomplete, since effects were closed with nobody's word. An erasure now counts as one.

## Questions' lists, and a plan's total

An item of a question is hidden by its action's record. Three kinds of note named keys without one.

| Note | Now | Against the other way |
|---|---|---|
| A table's wrong values, and a lost undo: "in rows such as" | They name tables only. That part is cut from earlier releases' notes when they are shown | A list of rows in each note could be filtered, but a list that grows later would keep the bytes past the date |
| A `lapsed` decision, whose note must outlive its record | It is hidden by the key in its text, and stored without any if that is erased already | A new field would leave out the notes that are stored today |
| An unexplained write whose record has expired | Hidden while the database has any erasure | It may name any row |

A plan's money now takes an erased key's receiver to hold what is right, as it does for a correction that another repair pays for. So the total, the limit and `repair cost` agree.
Counting it in the cost but not in the total would have broken the rule that the two are equal, which `lab faults` checks.

## An order that the coordinator loses

If a partition was resumed from before an order together with the coordinator, its rows came back and nothing said so. Even the coordinator alone dropped the order from its list, so a later loss or restore would not have repeated it.

Now each mandate has the stamp of the last erasure, and every partition stores and reports it. A stamp that the coordinator does not know raises a `history-lost` question. The question takes a stamp too, so it is asked again if it is lost itself.
That costs each partition one log entry for an order, as a block does.
The simulator had excused every order from before a resume of the coordinator. It now demands the question if any partition's log has a stamp that is not listed, which 2 of 300 seeds of `--erasures` had.

| Option | Why not |
|---|---|
| Give every partition the keys, so that the order repeats by itself | It copies the personal data that is to go into every service. A new partition would have to take 46 days of orders before it served |
| Read the parts back from the partitions | The part that matters is that of the partition which has lost it |
| Ask after every resume of the coordinator | Most have lost no erasure, and many clusters have never had one |

If every group that has heard of an order loses it, all stores are as if it had never been given, and no design can tell. Partitions have then lost history, so their `history-lost` gives the time, and says to give lost orders again.

## Not done

- Any erasure has every replica rewrite its values, since calls and look-ups carry keys everywhere. That was not timed on a large store.
