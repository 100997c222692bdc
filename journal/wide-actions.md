# Wide actions and hot keys

`lab bench tpcc` never ended at eb0069d9: after 280 s it had published at most 678 of 340,000 actions. At a quarter of the size it took 28 s, which had hidden the root.

## The root

Each of 3,333 wrong prices starts a sweep over its readers. A job took 512 sweeps, and spent its quota on the first few, each to the end of history. So:

- the frontier stood at the start until the last sweep had had a turn, and nothing was published, not even the prices, which went on spoiling live orders;
- the queue filled with a sample of all history. A full queue is drafted regardless of order, so an order was visited again for each wrong price in it, and a delivery for each of its ten orders.

`SweepMerge` walks a job's sweeps together, by position, and loads each action once.

## What each change gained

A throwaway rig ran the real machines and stores on four shared cores, with one replica and no Raft. Each figure is one run. Counts repeat, and times vary by a third.

| `tpcc --scale 0.25` | Visits | Executions | Revision bytes an action | Published at 10 s | Longest refusal | Seconds |
|---|---|---|---|---|---|---|
| Before | 165,000 | 102,000 | 4,704 | 108 | 14 s | 35 |
| Revisions as differences from the record (`RunDelta`) | 165,000 | 102,000 | 759 | not noted | 20 s | 40 |
| And merged sweeps | 129,000 | 96,000 | 703 | 19,230 | 0.9 s | 26 |

Differences save no time in the rig, which has no log. They also took the jobs of over 1 MB, of which a node runs one at a time, from 71 to none.

| Then, at full size | Gain |
|---|---|
| A key with many rows left gets a job of its own. It had shared one with three others, which got no turn and stayed fenced | Deliveries were refused for 9.9 s, and then not at all |
| A switching row is read again only if the index shows a live write to it, and not whenever its key was written | Merging published rows took 6.1 s of the partitions' threads, and then 2.8 |
| A filter of the rows in a key's spill | Reading the spill was a sixth of drafting, but drafting took 115 s before and after. The second run had four times the live traffic, so this is not shown to gain |
| Scans forget the keys outside their loaded ranges at each spill, and a job keeps 16 rows | 7% and up to 10% of the hot key's drafting in `arena`'s profile. Not measured apart from the noise |

## On 32 cores

`tpcc --history 0 --no-references --warm-up 15`, three runs on one loaded history. eb0069d9 was not run again. **Only the second run's check finished**, and it was right. A time limit cut the other two short.

| `repair_s` | Live p99 before, during | Longest refusal |
|---|---|---|
| 42.2 | 26, 44 ms | 59 ms |
| 36.4 | 25, 44 ms | 42 ms |
| 36.7 | 26, 46 ms | 75 ms |

The second logged 2,438 bytes an action, and its `extra_cpu_us` was 627.

## The roofline, and what is left

These figures are of virtual time: one thread runs everything, and each step takes the CPU time that it used.

**`tpcc`** takes 394 µs of jobs an action, which is 9.5 s on 14 workers. Its two partitions' threads bound it at 17 s, and two fifths of their time is live TPC-C traffic. Real nodes are 2.2 times that,
and were not profiled. Sweeps still decode a record that drafting decodes again, and a spill puts each row by itself.

**`arena`** is bound by one key, the ladder: 96,000 visits of 125 µs, one after another, are 12 of its 19 s, and its rows take 2 more. About half of a visit is reading the store, and no one
part is over a fifth. Four times eb0069d9's speed needs that key's independent rows drafted side by side, or its reads made ahead by other workers. Neither was built, and it was not timed on real nodes.

**After drafting** come a sixth of `fan-in`, an eighth of `night` and less of `insurer`, but over a quarter of `tpcc`, whose 1.2 million rows pass through two threads.
