# Merges, notices and what the collector copies

**Problem.** After [the first changes](large-repairs.md) the night still drafted 135,000 actions a second on 32 cores, with a live p99 of about 90 ms. The aims were twice that rate, and 45 ms.
**Both are missed.** No cost that is left is over 3% of the whole, and the bound on 32 cores is not known for certain.

## Method

The machine was shared, at a load of 50 to 500, and equal runs of a cluster took 40 to 104 s. So these figures are counts, or come from a rig: the real machines and stores on one thread, where each step takes in virtual time the CPU that it used.
It has the layout of 32 cores and the live writes near the damage, but no Raft, no followers and no other traffic. Equal runs of it differ by a tenth.

## What changed

| Change | By itself |
|---|---|
| A cell's only notice stays encoded (`RemoteCell`). Most are never read, and live just long enough to be copied twice | In mid-repair at scale 2, 10.0 million live objects where there were 14.1 |
| Small cached values are weighed with their objects | 84,000 cached entries, from 166,000 |
| Short roots of the index lie in one array (`ShortRoots`), and a job drops cheap drafts before its merge | Together, 47 MB survive a collection where 52 did, and copying takes 6% less. One pair |
| Jobs read rows, counters' marks, questions and outbox entries for their merges (`Prefetches`). This replaces the check that only rows had | These reads were 1.8 of the thread's 32 µs an action. With a stripe for each 2 KB of memory a fifth of `tpcc`'s rows were still read twice, so there are now four times as many. That was not measured again |
| A job's keys are merged in slices of equal cost | Not measured. A merge in `billing` had taken 6 to 10 ms, and a slice should take 1 to 2 |
| Four jobs may read messages at once | Not measured. The one job had been under way for 73% of the time that `orders` drafted, in a crowded cluster |
| A partition with a backlog reports every 25 ms | The coordinator's thread was 53% busy, from 65% |
| A partition hears of its own answers only once it has cited one | These were 113,000 of the night's 250,000 notices, and none had a reader. |
| RocksDB is not asked about a deleted key where a filter has answered | That question took 2.5 to 3 µs an action on all replicas, in all spaces. The gain was not measured |
| A step of a review takes several turns | Such steps and netting were the longest turns of a run, at up to 33 ms of CPU, just after the repair |

In sum the rig's threads need 28 to 30 µs an action, from 27 to 32, which is within its noise. On 32 cores, with the first half of these, the night took 3.9, 3.9 and 3.5 s, and its p99 was 93, 76 and 91 ms: as before.

## A regression that was the benchmark's

`look-ups`, `fan-in`, `queue` and `app insurer` had got worse since 44460707. We suspected the wider front and the slices of history. A profile of `look-ups` showed that each replay ran its handler four times, and took 18 µs where it had taken 5.4.
One provider in the lab's jar had come to call `Path.toString`, so the whole jar [might keep state](outside-state.md). `LabJarTest` now guards that, and `up` and `deploy` name the class for anybody's jar.
The rule is no narrower. Sparing classes that no handler reaches needs a call graph through lambdas and reflection, and a mistake there would be a wrong repair.

## Collectors

The rig at scale 2, with 3 GB and three collecting threads, the four side by side, one run each:

| | The process's CPU, s | Threads; jobs, µs an action | Pauses | In all; the longest |
|---|---|---|---|---|
| **G1, with a goal of 50 ms** | 101 | 29; 43 | 105 | 10.1 s; 182 ms |
| G1, a young generation of 1 GB, no survivors | 88 | 29; 44 | 20 | 4.7 s; 748 ms |
| Generational Shenandoah | 113 | 35; 54 | 45 | 0.01 s; 4 ms |
| ZGC | 118 | 40; 48 | Not logged | |

G1 falls to its least young generation, since 25 MB or more survive however small that is: caches, and jobs that wait for their merges. A larger one saves an eighth of the CPU, and makes each pause two or three times as long.
A p99 of 45 ms probably needs a concurrent collector, which costs every thread a fifth, in live traffic too. Neither is better by both figures, so G1 stays. `UNPICK_NODE_OPTS="-XX:-UseG1GC -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational"` tries the other on a quiet machine.

## The bound

The rig drafts 330,000 actions a second with `orders`' threads 95% busy. Two accounts both give the real 135,000:

- **The budget is at its floor.** That is 2.6 cores a node, and the node that leads most of `orders` needs about that. `lab bench` now reports `throttled_share`, which will tell.
- **The threads are full,** with live traffic, Raft, pauses and cores that share their hardware. The rig's own gains would then have shown more.

Cold code is the largest single cost of the plain night: the rig's first repair takes 1.9 s, and its later ones 1.2 and 1.3.

| Left, in µs an action in the rig | Thread | Workers |
|---|---|---|
| Handlers | | 4.4 |
| Rows from RocksDB, a third of it in partitioned filters | | 6, and 26 in `tpcc` |
| Searches of the index, mostly one read of a file each | | 4 |
| Notices that nobody reads, since a citer registers for a whole table | 2 | 1.6 |
| The index of revisions and the listing, whose pages are hit at random: 130 bytes | 2.7 | |

## Not built

| | Why |
|---|---|
| An index of revisions that is appended | It would save about 3%. Workers, the verifier and backups would all have to read the part that is not merged yet |
| Waiting keys in flat arrays | They are a third of the live objects. But each is copied only twice, and waking one would cost about what that does |
| Several jobs for the rows of one key | In `tpcc` the thread is full while rows switch, half of it with live traffic |
| A clock on turns | A drafting job must be merged within one batch, and takes about 1 ms. One key's effects, and netting, can still take over 10 |
