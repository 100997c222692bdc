# The second engine

0.3.0 repaired the night at about 300 µs of CPU an action, on the thread that serves live writes. Two passes of tuning had left a flat
profile. It also published in position order, so a row passed through every state between its wrong and its right value, and readers saw
that. Its work on a queue was quadratic, and some of its steps had no bound. Those are faults of its structure, so it was replaced. The
last commit with it, and with today's measures, is `9f4a4d1`. The new engine came in `ab856ea`.

## The roofline

For one action of the night, from the storage figures in [the history store](history-store.md). The night has 0.75 executions an action.
Measured is one profile of `night --shape compact --partitions 2 --rate 1000`, at 10 ms a sample, on a busy machine.

| Stage | Floor, µs | Measured, µs | What the rest is |
|---|---|---|---|
| Find and read the record | 5 | 7 | Decoding into objects |
| Ask whether it has revisions | 0 | 4 | A read of the store for each action (since cut to one a page and job) |
| Find who depends on it: two index look-ups | 6 | 12 | A system call for each look-up, and the search for a notice's end |
| Bind the input and run the handler | 5 | 18 | JSON, and past values that it reads |
| Compare, and encode the draft | near 0 | 12 | Lists and maps of steps |
| Read the row to publish | 12 | 10 | |
| Merge on the partition's thread, and encode pages | near 0 | 40 | Sorted trees, and pages that are rewritten whole |
| Log and apply on three replicas | 9 | not separable | |
| **All** | **37** | **over 103** | Compilers, collections and compactions come on top |

With 20 cores free, 37 µs would be 0.7 s. A partition's own thread has a second bound: `orders` has about 55,000 actions in each of four
partitions, and on a quiet machine each of those threads was busy for 1.5 s with almost no live traffic. No number of workers gets below that.

## What was built

- **The key is the unit.** A job takes keys off the queue and replays each one's visits in order, against committed history. It returns
  values, and the partition's thread merges them. The simulator runs the same jobs after seeded delays.
- **A draft is a chain of steps away from history**, one chain a cell, with running sums for counters. A scan has an index of when each
  key existed, which makes the queue linear.
- **Drafts are logged once**, in blocks of 16 KB that followers do not parse. Publishing adds a pointer to an index, and copies nothing.
- **A key switches in one step.** A large key stages its entries ahead, unseen, and its rows wait behind a fence on that key.
- **The queue lives in memory**, and is logged in batches. An entry that is added and done within one batch is never written.

Workers read the live store behind a gate, and not a snapshot. A job is told the clock value up to which history is committed, and the
merge looks at what came later, which is still in memory. Nearly every subtle rule in the engine is about that seam, and
[its planted faults](checking-the-engine.md) are the ones that seeds catch least often.

Logging only final drafts, and recomputing the rest after a failover, was not built. It needs a second frontier.

## What it gained

`night --history 0 --warm-up 25` on a 32-core machine with nothing else on it, alternating. Every run was right.

| | `repair_s` | `extra_cpu_us` | Log bytes an action | Replicas' threads, CPU s | Flushes, CPU s |
|---|---|---|---|---|---|
| The old engine | 11.4, 6.7, 7.3 | 356, 269, 331 | 1,445 | 47 | 8.7 |
| The new one, with its first budget | 7.7, 5.4, 8.5 | 297, 250, 324 | 800 | | |
| With the budget held open | 5.2 | 228 | 800 | 24, and 22 on workers | 2.4 |

With the other changes of its day (`53e37c6`), the same comparison gave 8.4, 6.6 and 6.7 s against 8.8, 7.7 and 7.1: 1.15 times as quick by the
medians, where the goal was 5. Messages were then 300,000 against 338,000.

The parts landed together, since none runs without the others, so their gains cannot be told apart beyond this: logging once nearly
halved the bytes, and cut flushes to under a third. Workers halved the serving thread's load.

## Wrong guesses

- **That bookkeeping was the cost, and would go.** It moved. The engine's threads take as much CPU as before (46 s against 47). General
  keyed tables gave way to trees, maps and small records, which are no flatter. The design asked for flat records and bulk loads in file
  order, and neither is built. That is the largest part of the miss.
- **That the process layout hid the gain**, with each of 12 leaders compiling the same code. With three processes (`--shape compact`) the
  compilers took 5 to 7 s, not 34, but workers took 36 s, not 22, and collections 12, not 4. The repair took 8.8 s with two partitions a service, and 6.2 s with four.
- **That drafts belong in RocksDB's blob files**, out of reach of compaction. It took 5.8 s against 5.2 s, in one run each, and was dropped.
- **That the first bugs would be in the protocol.** The simulator found one bug in the first 1,500 seeds, in a helper that skipped equal
  writes. The races and the upgrade's faults were found by reading.

## Running ahead

Where partitions feed each other, a job's run-ahead is undone by the next message. Jobs are 16 times as large as the old slices, so the
waste before [the pace](ending-under-load.md) reacts grew. On a chain of 3,000 hops, in memory:

| | Executions |
|---|---|
| The pace as it was first ported | 13,449 |
| After a first tuning (`ab856ea`) | 12,032 |
| The pace also narrows as soon as its window is known to be wasteful | 11,771 |

`look-ups` showed a second cause: 19.1 s and 2.0 executions an action, where 0.3.0 had 9.3 s and 1.17. The old engine took its messages, its
sweeps and its visits in one order, on one thread. The new one drafted while notices waited, put sweeps off while much was queued, and let
a key run to its end. At `--scale 0.5 --shape compact`, one run each, four at a time on a busy machine, so that the counts are surer than the times:

| | `repair_s` | Executions an action | Longest refusal |
|---|---|---|---|
| As it was | 40.3 | 2.39 | 8.8 s |
| Keys stay within the partition's first 1,024 visits | 26.5 | 2.56 | 0.5 s |
| No drafting while messages wait | 30.4 | 2.48 | 2.2 s |
| Sweeps that begin among those visits go first | 29.3 | 2.30 | 0.3 s |
| The last two | 29.7 | 2.13 | 0.8 s |
| **All three** | 24.0 | 1.69 | 0.5 s |

None cuts the waste alone, since either of the other two leaks lets a key run ahead. The night's CPU did not move (65 s with and without). Waiting for messages cost the chain 300
executions, so it applies only while notices are coming. Our first guess was the first change alone.
At full size on a quiet machine it then took 11.9 s and 1.29 executions, beside the old engine's 10.1 s and 1.14.

Running ahead is still the engine's worst side. `app arena`, whose ratings feed each other through look-ups, took 168,789 executions where the old
engine took 72,039, and 35.8 s against 12.9 s (one run each, on a busy machine, before these changes). The pace tolerates 60% of repeats, and a scout cannot follow look-ups.

[The cost of an action](cost-of-an-action.md), [notices](notices-by-cell.md) and [coupled keys](what-bounds-a-repair.md) go on from here.
