# Large repairs

**Problem.** The night at scale 10 took 64 s, which is 55,000 actions a second and slower than small repairs. The aims were a quarter of that time, and half the live p99.
**Both are missed.** The night at scale 4 is 1.4 times as quick, and its p99 is no better. Scales 1, 10 and 30 and the other scenarios were not timed.

## The bound

A study of 44460707 found the thread of each `orders` partition 95% busy while cores idled. Half of its time was a quadratic search, a second read of each row, small jobs and tight memory.

| Roofline at 10.6 million actions in 45 s, on 32 cores | Allowed, µs an action | 44460707 |
|---|---|---|
| An `orders` thread, which has 1.63 million | 28 | 53 to 122 |
| The machine, if 24 cores are free | 102 | 193, with the compiler and live traffic |

An offline replay needs 37 µs, which is about what finding and drafting cost here. The rest is three replicas, the switch and live traffic. So even with a free thread, a quarter of the time needs a third less CPU.

The study's spike had jobs four times as large and three times the memory. It gained 1.5 times, and doubled the p99. Dropping the index of revisions and the logs of queues, which is unsafe, saved only a sixth of the thread, so sorted blocks from workers were not built.

## What changed

Only the sum was timed. The last column is from profiles on a busy machine, or from counts.

| Change | By itself |
|---|---|
| Keys that are due at the order lie by their last actions (`DueKeys`), in memory and in the store | The search took 3.9 µs an action at scale 5 and 10.7 at 15. In the study's spike it fell to 0.5 |
| A switch uses its job's copy of a row, unless that has been put since (`Rows.isUnchanged`) | In the spike, from 5.2 to 0.6 µs. It was a fifth of all merging |
| A small spill is not counted again in each job | In the spike, from 1.0 to 0.1 µs |
| Drafting runs up to four times as far ahead while under a tenth of visits are repeats. Jobs keep their size, so turns get no longer | Not measured. It changes reads and log bytes by under 1% |
| A small key with counters switches in one pass. Its entries went first, and the seal waited for that | That wait was a ninth of the repair in the study, with `orders` idle |
| A leader with 64 MB or more has twice the room for drafts, and stores light keys before it spills heavy ones | Not measured |
| A long queue keeps no decoded actions, which each collection copied | Not measured |
| The budget shrinks only while jobs wait for cores. Jobs always run at a low priority. What was fed is drained before the next merge | Not measured. In spikes, a low priority took a third off the p99 on full cores |

`night --scale 4 --history 0 --no-references --warm-up 20` on 32 quiet cores, in turns, all right. The second column has the day's other changes too.

| Three runs each | 44460707 | With these |
|---|---|---|
| `repair_s` | 20.5, 19.5, 19.2 | 14.1, 13.7, 13.4 |
| Live p99 during, ms | 96, 84, 77 | 94, 94, 82 |
| Least second | 0.968, 0.960, 0.966 | 0.951, 0.953, 0.960 |
| Log bytes an action | 1,045, 1,041, 1,044 | 1,025, 998, 998 |
| `extra_cpu_us` | 145, 104, 151 | 131, 134, 189 |

Drafting had slowed from 150,000 actions a second to 80,000 as it went. It now keeps 140,000 or more, and takes about 10 of the 14 s. Publishing fell from about 7 s to 4.

## What was left

[Cheaper merges](cheaper-merges.md) goes on from here.

- The slowest seconds are the first, the switch and the last, at up to 200 ms. They were not traced.
- Collections took 15% of all CPU in a profile from before these changes, on a busy machine. G1 was at its least young generation, and promoted 14 MB each time. Waiting keys are still a dozen objects each.
- The thread still reads the store for forecasts, notices and the index of revisions. The review of decisions, which follows a repair, reads there as much as the repair does.
- A turn is one merge, by estimate about 2 ms. No clock bounds it.
- Spills and the index of revisions are still rewritten. Reports still go with nearly each entry, and took about 4% of the threads.

## A wrong guess

The test that counts the thread's reads at two scales failed with the wider front, and passed without it. The extra reads were those of the review of decisions, which had or had not begun when the test saw the repair done. It now counts that at both scales.

## The plain night

`lab bench night --history 0 --no-references --warm-up 20`, on 32 cores, in turns. All runs were right. The host kept the CPUs waiting for 355 to 1,226 s in the first three, and for under 2 s in the others.

| | 44460707 | a6c83541 |
|---|---|---|
| `repair_s` | 12.5, 6.5, 4.7 | 7.8, 3.6, 3.7 |
| Live p99 during, ms | 762, 249, 100 | 498, 107, 84 |
| `drained_s` | 27.2, 17.3, 11.6 | 22.5, 10.0, 10.4 |

On the quiet host that is 1.3 times as quick, with no clear change in the p99. The time from the repair's end to the last compensation is as it was.
