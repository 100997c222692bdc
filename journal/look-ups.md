# Damage that travels by look-ups

[A build farm](strangers-review.md#a-build-farm) was repaired at 9,000 to 16,000 actions a second, with about ten messages for each.
Its code was not kept, so `lab bench look-ups` stands in for it: 400,000 read-modify-writes on 30,000 rows in six partitions, each of which
looks up one of two skewed upstream rows. On three nodes of a busy machine its first run made 15,300 actions a second, with 7.2 messages for each.

## Where the time went

The guess was half right. Most notices were needless, but sending them was cheap, and redrafts repeated few: there were 1.2 executions an action.
The cost was that every receiver **stored** every notice, in a list for each cell, which it first had to read back from RocksDB.
Those lists made 77% of the epoch's store reads and 56% of its bytes in the log. The packets that carried the notices made 14% of the bytes.

| CPU seconds in one profile of each, with async-profiler | Before | After |
|---|---|---|
| Repair work on the leaders' threads | 52.0 | 31.7 |
| Of that, receiving notices | 24.7 | 7.0 |
| Flushing and compacting RocksDB, on all replicas | 76 | 42 |

A receiver stored them because of reads that it cannot find in its index: a look-up on its way, a receipt that a client will cite
later, and an answer that no draft has used yet.

## Options

| Option | Why not, or why |
|---|---|
| The source records who read each row | Every first look-up of a row would become a write in the source's log. Not built. |
| Coalesce notices across redrafts | At most a sixth of them are repeats. Not built. |
| Hold notices only in memory | A new leader needs them, and they have no bound. Not built. |
| A reader asks the source to stop announcing a row | It would save packets too. But it needs a new message, which 0.2.0 rejects, and a way to resume. Not built. |
| **The receiver forgets what it does not need** | No new message or format. Chosen. |

A notice is forgotten unless one of these holds. `ForgottenNoticeTest` has a case for each of the last three, which fails without its rule.

- The index has a reader that it may concern.
- It corrects an earlier notice or answer.
- Its interval ended less than 3 s ago, so a look-up in it may still commit.
- A receipt for its row is being checked with the source, or was in the last 3 s.

It is also kept until the source has confirmed that this partition is registered. No test isolates that rule.

Forgetting raises the stored mark up to which receipts of that table are checked with their source. The mark is the one that already
recorded the registration, so a new leader heeds it, and so does one of 0.2.0.

That has two prices. Even after a discarded plan, an older receipt for any row of the table costs a round trip, and is `unavailable` while its
source is down, as it already was after any finished repair. And a redraft that comes to need a forgotten value has to ask for it.

## Results

On a machine that did nothing else, with 32 cores and the default shape, alternating, three runs each. Medians and ranges:

    ./unpick lab bench look-ups --history 0 --rate 3000 --warm-up 15 --no-references --seed 1
    ./unpick lab bench night --history 0 --warm-up 15 --no-references --seed 1

| | Before, 429b6b0 | After, e251f36 |
|---|---|---|
| `look-ups`, actions a second | 36,700 (28,500 to 38,600) | 50,000 (46,100 to 50,100) |
| `look-ups`, `repair_cpu_s` | 216 (208 to 294) | 151 (151 to 164) |
| `night`, `repair_s` | 6.9 (6.5 to 7.4) | 6.8 (6.8 to 7.1) |
| `night`, `repair_cpu_s` | 150 (142 to 170) | 151 (150 to 155) |
| `night`, live p99 before the repair, ms | 39 to 41 | 40 to 42 |

The slowest run before the change waited 97 s for its host's cores, and the others 2 to 5 s.

With `--shape compact --rate 2000`, on a shared machine at load averages of 18 to 86, alternating, six runs each. Reads, puts and bytes are those of
the epoch's own tables, from counters that were patched in. The last column is one run of `half --scale 0.42 --partitions 2`, which travels by calls.

| For each action | Before | After | `half` |
|---|---|---|---|
| Store reads | 8.3 to 9.2 | 2.9 to 3.2 | 1.5 |
| Puts | 13.8 to 14.6 | 7.2 to 7.5 | 5.7 |
| Bytes in the log | 1,880 to 2,030 | 860 to 910 | 720 |
| Messages | 7.0 to 7.5 | 6.7 to 7.1 | 0.7 |
| Executions | 1.15 to 1.23 | 1.10 to 1.16 | 1.25 |
| CPU of all nodes, live traffic included, µs | 500 to 940 | 360 to 510 | 260 |
| Actions a second, which mostly follow the machine's load | 8,700 to 28,900 | 16,900 to 40,200 | 45,300 |

**One result is unexplained.** In that shape on that machine, `night` took 145 to 165 CPU seconds after the change and 120 to 127 before it, in three
pairs, and 17.7 to 19.6 s against 14.9 to 17.9. Its reads, puts, bytes and messages were the same to about 1%, and the quiet machine showed no difference.

## Wrong guesses

- The farm's rate was taken for the design's. The old code ran this scenario at 8,700 to 38,600 actions a second, depending on the machine's load and the shape.
- The first run after the change was no quicker, 31.9 s against 28.6 s, at a load average of 93. Only the counts showed that it worked.
- A quiet partition forgot nothing at first: its clock lagged, so every notice looked recent. Repair work now advances the clock.
- 1,500 simulator seeds passed, and that meant little. A seed lasted under a second, so hardly a notice was old enough to forget, and 3,000 seeds
  caught one of four planted faults. Now 30% of seeds begin with damage and receipts that are seconds old, and 11,000 fresh seeds passed.
  Three of the faults are caught, and are in `lab/planted-faults`: `forgotten-notice-covers-receipt` at seed 962, `recent-notice-forgotten` at 205, and
  `notice-forgotten-during-check` at 5,863. The fourth, forgetting a notice that corrects an earlier answer, survived 20,000 seeds.
  Only its directed test holds that rule, and it has no patch. The old damage at first [took the place of other tests](fault-checks.md#checks-of-changed-checks).

## Left

Every notice still goes to every reader of its table. The packets are now 28% of the bytes, and receiving them is a fifth of the repair work.
A cell's last version is announced up to the present, so all readers still store it. Damage that changes each row once gains nothing, and neither does the night.
The first option was [built later](notices-by-cell.md).
