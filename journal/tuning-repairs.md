# Tuning repairs

After [drafting in bulk](drafting-in-bulk.md), one pair each on 32 cores gave these times beside `eb0069d9`: `app arena` 33 s against 31, `look-ups` 5.6 against 6.4, `app insurer` 7.7 against 12.2 and
`fan-in` 5.5 against 12.6. `queue` took 14 s. The night took 4.4 against 4.8, as medians of three. Present figures are in [performance](../docs/reference/performance.md).

Unless a figure is said to be of 32 cores, it is of [the rig](patches/virtual-time-rig.patch), one run beside its rival on a busy machine. **Equal runs there differ by a fifth.**

## A flag had turned off the compiler's intrinsics

`Unsafe.allocateInstance` took 6 to 8% of every profile. We first took that for cold code, but its callers were optimised.
`PerMethodTrapLimit=0`, which we had set [so that no branch is pruned](repair-budget.md#a-second-look), also rules out intrinsics. A capturing lambda cost 60 ns, not 9.

| After 36 rounds of the drill. µs an action, jobs + partitions' threads | `night` | `exchange` | C2 during `exchange` |
|---|---|---|---|
| A limit of 0 | 48 + 29 | 296 + 98 | 10 s |
| A limit of 1, which prunes | 41 + 27 | 231 + 84 | 14 s |
| **A limit of 1, and no profile of branches to prune by** | 40 + 26 | 219 + 81 | 12 s |
| That with about twice the inlining | | 213 + 80 | 22 s |

## The engine

| | Change | Its own effect |
|---|---|---|
| 1 | A store's threads share its caches of history's files | `look-ups`' jobs fell from 65 to 52 µs. That run had rows 2 and 3 too |
| 2 | A cell's steps lie in arrays, not two trees, and are spilled without their row | Putting steps fell from 8% of `queue`'s jobs to 5%, and its log from 924 bytes an action to 823. Its time did not move |
| 3 | One search finds a replaced row's past. None is made to compare a before-image that history lacks | Those comparisons had been 8% of the jobs of `arena`'s ladder. With 1 and 2, its drafting fell from 11.4 to 8.9 s |
| 4 | A hot key that holds its partition's low mark gets a larger job of its own, ahead of the pool's queue | `arena` took 14.0 s, not 16.5, on a budget of three cores a node. That trial gave every hot key its own job |
| 5 | The worker that has rested least takes the next job, so a hot key's do not go round all threads | Not measured by itself: the rig has one thread |
| 6 | No streams in scans, no sort in spills, and one read of a mark for each switched row | Within the noise |
| 7 | A counter's mark is read only if it has guards | Those reads were 108,000 of `fan-in`'s 130,000 from RocksDB, and 6% of its jobs. Not timed |
| 8 | A scan passes up to 1,024 drafted keys before it first loads from history, not 32 | Scans fell from 25% of `insurer`'s jobs to 13%, and those from 180 to 150 µs |
| 9 | RocksDB has a thread for every four cores, not two in all | Not measured. The one that compacted was busy a fifth of the time in `arena`, and we only suspect that it bounds `night --scale 30` |

Rows 1 to 6 together, on 32 cores with `--history 0 --no-references --warm-up 20`, the new flags and [timed jobs](patches/time-jobs.patch). One pair each, **stopped before the check**:

| | `repair_s` before, after | Workers' CPU, s | Where the time goes now |
|---|---|---|---|
| `queue` | 14.3, 9.5 | 9.9, 7.3 | One key: drafting 6.7 s, publishing 0.8, merges and waits for them 1.3, commits 0.6 |
| `app arena` | 32.7, 24.0 | 114, 86 | The ladder: drafting 16.8 s, publishing 2.0, merges 2.1, commits and other gaps 2.5 |
| `app exchange` | 8.7, 7.4 | 53, 46 | One node's budget stayed near four cores, and its drafting jobs queued for 20 to 30 ms each |

A drill was still running in `queue`'s first run, and its host held it up, so that pair flatters the change.

## What did not gain

| Tried | Result |
|---|---|
| One block cache of 250 MB for all stores | Reads of RocksDB stayed at 13% of `exchange`'s jobs. One takes 9 µs, a third of it in filters, and little in missed blocks |
| A job of its own for every hot key | Symbols ran further ahead: `exchange` made 735,000 visits, not 564,000, in the same time |
| Any job with the low mark goes first | `exchange` took 5.7 s against 5.3, and `arena` 15.1 against 14.0 with row 4 |
| Twice the search steps in a job | It broke the bound on one step's work, which a test holds |
| [A hot key in the drill](patches/drill-a-hot-key.patch) | `queue`'s jobs took 45 µs with and without it. Fully warm they take 37 |

## Rooflines

The first column is the rig, warm, with free cores and no followers, Raft or ordinary traffic: what this engine could reach. The second is the [offline prototype](drafting-in-bulk.md#the-roofline), doubled from half the size.

| Seconds | This engine | Prototype | Target | What bounds it |
|---|---|---|---|---|
| `night` | 1.2 | 2.0 | 1.9 | The machine. The engine is 67 µs an action, of an `extra_cpu_us` that was 278 before this work. What follows the repair, such as mail and reviews, was 106 by itself, against a target of 100 in all |
| `queue` | 4.8 | 1.8 | A twentieth | 100,000 visits of one key, at 65 µs on a node |
| `app exchange` | 3.8 | 1.8 | 4.8 | The budget, and then 2.8 visits an action |
| `fan-in` | 3.5 | 3.4 | 3.2 | Three partitions' threads, at 14 µs an action |
| `look-ups` | 3.9 | 1.2 | 1.6 | Six partitions' threads, at 49 µs an action, and 1.5 executions |
| `app insurer` | 4.2 | 2.6 | 4.1 | The two threads of `claims` |
| `app arena` | 14 to 15, cold | 4.0 | 7.8 | 100,000 visits of one key, at 150 µs on a node. In the rig, over a quarter of its drafting is reads of RocksDB |

So we do not expect tuning to bring `fan-in`, `look-ups`, `insurer` or `arena` to their targets. On a partition's thread no method has over 7% of the time to itself.
That thread would have to stop handling single visits, and one key's independent rows would have to be drafted side by side.

## What is left

- **The budget weighs each leader's batch alike,** so a repairing partition with a few slow requests throttles a node that serves thousands well. Weighing by requests may free `exchange`. Its price in p99 is untimed.
- **`arena` refused a purchase for 26 s** of 33, against a target of 1 s. Its handler rejects it on a balance that duels still change, so it [waits for the frontier](one-fence.md#rejections). Only a quicker repair shortens that.
- A hot key waits for the commit of each spill, which is at most 6 to 10% of `queue` and `arena`. Reading through the uncommitted spill would end that.
- `night --scale 30` took 199 s in one unchecked run, before rows 1 to 9. It has not been profiled.
- The [untuned applications](untuned-applications.md) have the same flat profile, and partitions' threads bound both. Cold, `clinic` took 3.7 s and `telecom` 3.4. The clinic's long refusals did not occur in that run.
