# Drafting in bulk

At `eb0069d9` the night was repaired at 80,000 actions a second, and `app exchange` at 4,000. Most of that gap was pairing fixes by hand, which has [left the replay](repair-questions.md).
What was left looked like structure: history is read action by action, and queues, segments and messages are logged.

## The roofline

An offline prototype loaded history in bulk, ran each key as a task in dependency order, and logged only results. It had no Raft, live traffic or outbox, and was told where new calls appear.

| CPU for an action, µs | Prototype, warm | The engine before this work: jobs | Partitions' threads | What it waits for |
|---|---|---|---|---|
| `night` | 37 | 41 | 33 | All cores |
| `app exchange` | 58 | 267 | 193 | The busiest symbols, which pause for each serial number |
| `queue` | 30 | 104 | 62 | One key's jobs |
| `fan-in` | 14 | 44 | 23 | The thread of the totals' partition |
| `app insurer` | 70 | 196 | 109 | The threads of `claims`, and scans |
| `look-ups` | 22 | 61 | 60 | Every partition's thread. A third of its visits are repeats |

The engine's figures are from [a rig](patches/virtual-time-rig.patch) that runs the real machines and stores on one thread, with live traffic on the damage. Each step takes as much virtual time as it used CPU,
a commit takes 4 ms, and 14 jobs can run at once. Its machine was busy, and **equal runs differed by a third, and once by 1.9 times**. So we went by counts, and each time is one run.

## No engine by key

We did not extend the prototype with windows, going back and sparse damage, so those risks are still untried. We kept the one engine for these reasons:

- **Unlogged working state would gain about a tenth.** Queues, segments, spills and packets are 45% of `exchange`'s log, but encoding and applying the whole log is under 8% of the rig's CPU.
  On a real cluster, flushes and compactions on all three replicas took 13 of 145 CPU seconds, and jobs 63. Leaving that state out needs a second frontier, and messages that can be taken back.
- **Reading files is not the cost either.** Reads of history's files took 5 to 8%, and RocksDB's 5 to 15%. The rest is flat.
- **Longer runs of one key lose.** The listing and the index of revisions lie in position order, and so does history. See the wider front below.
- Outages and overtaking both rest on the stored queue and drafts, and would have needed a second form.

So the engine stays two to six times above the prototype. What separates them is that it keeps every draft ready to be redrafted, read by live actions and published early.

## What gained

| Change | Its own effect |
|---|---|
| A scan starts from what its record found, and applies the draft's inserts and deletes. Only what lies beyond goes to history. A key with no later insert or delete is as the scan's page had it | `exchange`: about half as many keys looked at. Checking scans had been 26% of `insurer`'s jobs, which fell from 196 to 144 µs with the next three rows |
| A job keeps the last row that it read | With the row above, `exchange` read 285,000 rows from RocksDB, not 758,000 |
| A spilled draft is not counted again in each job | That had been 13% of `fan-in`'s jobs, 11% of `exchange`'s and 7% of `night --scale 10`'s. `exchange` scanned spills 5,200 times, not 19,200 |
| Workers share the filters' pages, and a term's first posting reads nothing | Loading pages had been 14% of `fan-in`'s jobs. `exchange` read 201,000 pages and postings, not 422,000 |
| Tombstones bound the scan of rows. It had passed RocksDB's marks of all deleted rows for each page, which is quadratic in a drained queue | From 16% of `queue`'s jobs to 3% |
| No review starts for a repair that is under way | It had been 20% of the partitions' threads in `exchange` |
| A worker finds the live call that a new one must follow | It had been 7% of those threads |
| Jobs draw serial numbers | Below |

## Serial numbers

Only the partition's thread issued numbers, so each new one paused its key, and the handler ran again. Leasing blocks to jobs would leave gaps at the end, and give live actions numbers out of turn.
Instead the thread shares a sequence's count, except while a live run has been shown a number. It stores what jobs have drawn before it issues a later one, so a crash leaves no gap.

| `exchange` | Virtual time | Pauses | Jobs | Jobs' CPU, µs | Numbers drawn | Needed in the end |
|---|---|---|---|---|---|---|
| Pausing | 7.4 s | 22,300 | 17,800 | 207 | 24,100 | 18,500 |
| Drawing | 5.7 s | 27 | 4,800 | 240 | 30,700 | 18,400 |

Side by side they took 8.1 and 6.2 s, and warm 6.1 and 4.6. **It has a price.** Keys now run further ahead, so a repair that is applied at once wastes twice as many numbers there.
A plan draws none, and still pauses for each that it previews.

## What did not

| Tried | Result |
|---|---|
| A front of 16,384 visits in place of 1,024, so that a key gets more in each job | A sixth of the segments are read again, but the listing's pages are rewritten: `fan-in` logged 1,090 bytes an action, not 500, and took 8.9 s, not 4.5 |
| A front of 256 | A fifth fewer redrafts in `exchange` and `look-ups`. But `fan-in` had twelve times the jobs, and `insurer` three times the spills and twice the time |
| Little speculation: at most 512 visits above the frontier | `look-ups` made 1.05 executions an action, not 1.5, and `exchange` 0.81, not 1.06. They took 5.5 and 9.6 s, not 4.5 and 5.7 |
| At most 2,048 | 4.1 and 7.1 s |
| Three times the memory for drafts | A third fewer segments read again, and no gain in time |

## On a cluster

32 cores, 25,000 writes a second, `--history 0 --no-references`, in turns. The old runs were stopped once repaired, and so not checked. The new ones have every change since, the end of pairing too.

| `repair_s` | `eb0069d9` | Now | Target |
|---|---|---|---|
| `app exchange --warm-up 20` | 51.1, 47.9, 41.7 | 8.1, 7.7, 7.3, all right | Missed: 6.2 times, not 10 |

Live p99 during those was 49 to 54 ms, and the longest refusals were 4,696, 174 and 112 ms. They ran before workers found new calls' places.

`fan-in` and `app insurer` met a host that held the CPUs up for 1,000 to 1,900 s a run, and every run reached its time limit, so **they are not measured**.
Where a repair ended, `fan-in` took 30 and 35 s before, and 40, 18 and 13 s now. The last two were checked, and right. `insurer` took 46 s before and 30 now.
`queue`, `look-ups` and the night were not timed on a cluster, and `night --scale 30` was not run.

## What is left

- The partition's thread bounds four of the six. Its largest parts are pages that are rewritten for one item: replays' postings, the listing and the index of revisions.
- About half of the visits in `exchange` and `insurer` change nothing. A changed row visits every scan of its key, whatever its range, and a counter's swing only grows.
- A small draft is built again from its segments for each job: 8 to 11% of the jobs in `look-ups` and `night --scale 10`.
- `night --scale 10` took 25 s in the rig before this work, 15 times the night's. Its last 3 s were a few keys of `billing`.
