# What an action costs, and where

[The second engine](second-engine.md) took 266 µs of CPU an action on the night, and we had put that down to its trees and maps. A profile of the
cluster could not say how much was the engine's own, so we built two smaller rigs.

- **One thread.** All 13 groups of the night, on real stores, with no Raft and no live traffic, repaired again and again in one JVM.
  It times the partition's thread, jobs and applying apart. Runs differ by 15% on a shared host, so we compared side by side, or by the ratio to jobs.
- **Half the night on half the machine**: `--scale 0.5 --split orders=2 --rate 12500` on 16 cores, with other work on the rest. Each process has the load that it has in the whole night.
  One setting gave 2.5 s and then 3.3 s, so it shows only large effects.

## The engine was a sixth of it

| Workers' CPU for an action, µs | |
|---|---|
| One thread, warm | 22 to 26 |
| Half the night, with 90% of samples in optimised code | 43 |
| The whole night on a machine of its own | 68 |

On one thread the whole engine took 39 to 46 µs, close to the floor of 37 that we had worked out. The same code is three times as dear when all 32 virtual
cores are busy. It is not our locks: a process for each replica, with three workers each, costs the same. We suspect shared cores and memory, since an action
allocates 20 KB, but have no counters to show it. The rest of the 266 was [compilers](repair-budget.md#the-compiler), collections, followers, flushes and mail.

## The partition's thread

It bounds the night, since `orders` has 55,000 actions in each partition, and live writes queue behind it. On one thread, each change by itself:

| | Its thread, µs | Over jobs' time | Its allocation, bytes |
|---|---|---|---|
| As it was | 17.2 | 0.65 | 6,100 |
| Pages of the listing and the revision index as flat arrays (`23f17c04`) | 15.7 | 0.62 | 5,900 |
| Jobs encode their segments, sum their tallies and sort what they list. Queues are flat runs. Marks are built on demand (`3ad4a62c`) | 11.3 | 0.46 | 4,400 |

We expected most from flat pages, since they had the largest frames. The gain came from the thread no longer touching objects that a worker had made.
In the cluster, the merges of one `orders` partition fell from 0.87 to 0.66 s.

`3ad4a62c` also publishes the entries of a key with counters early, though its rows must wait to the end. All of `billing` had been published in the last
0.4 s, and now a quarter is. It costs 0.16 more puts an action.

Workers have no such lever. Their largest frame is a row read from RocksDB, at 14%, and then system calls for the index, at 10%. No site allocates over 3% of the bytes.

## Waiting

A trace of each job showed that the machine was often not full. Messages and each sweep have one job at a time, and such a job waited 4 ms for a worker and 8 ms for its merge,
to run for 1 ms. One partition's 181 jobs of messages spanned 2.7 of the repair's 3.2 s, and drafting waits while notices do. They now go to the front of the pool, and are larger.

| Messages in a job | 4 KB | 8 | **12** | 16 | 24 | 32 | 64 | 12, and merged first |
|---|---|---|---|---|---|---|---|---|
| Executions for a chain of 3,000 hops | 12,483 | 11,831 | 11,760 | 13,899 | 14,573 | 12,751 | 13,224 | 20,182 |

So the larger job is used only while notices are coming, and merges stay in order. The chain's cost is more fragile than we knew.

## A bounded heap

A key that waited for the frontier held about 530 bytes, and a notice that nobody had read 450. A plan publishes nothing, so one for 35 million actions would have needed over 10 GB.
0.3.0 kept all that in the store, so this was a regression.

- Past 32 MB in a partition, a key that only waits goes to `StoredDrafts`, in the order in which it will be due. A visit or a live action loads it again.
  Storing writes the whole key, so a key over 1 KB must first have grown by a quarter, and one over 64 KB stays. The simulator's small caches store nearly every key,
  and 69 of 300 seeds catch a live action that overlooks one.
- A notice is kept for 3 s, in case a read is on its way, and is then forgotten unless it has been read. No seed of 600 caught either of two faults planted there, so both have tests of their own.

Still unbounded: one very large key, keys that keep growing a little, and notices that have been read.

## Ten times the damage

`--scale 5` on the half rig, in three processes of 2 GB: 1.77 million actions. One run each; the first was checked, and was right.

| | `repair_s` | Compactions, CPU s | Merging what is published, one partition | Collections, CPU s |
|---|---|---|---|---|
| As it was | 38.0 | 53 | 6.2 s | 58 |
| The two changes below | 32.2 | 22 | 2.1 s | 66 |

- The index dropped all its cached pages at once, and found each again by a seek. It now remembers their ranges, and reads by key.
- Ten flushed files are compacted at a time, not four. On one thread at scale 3, that took the process from 79.8 to 75.9 µs an action. Blob files for drafts gave 76.6, and
  no compression above the last level 73.6. We took the one that changes no file.

That is still 12 times the night's time. Baskets are used all night, so their keys wait long, go to the store and come back. Collections are now the largest cost after the workers.

## Mail

A third of `extra_cpu_us` came after the repair, and most of that was sending corrections, at 450 µs a mail. Two fifths of it was the mail library searching every jar for a provider,
for each mail. The provider is now named once.

## What is left

1. Allocation, and what survives it. Records are still decoded into objects, and Raft keeps every entry in the heap.
2. A job's rows and postings in one pass, in file order.
3. Lookups of outside effects and of replays' terms, which read the store on the partition's thread.
4. A large key in windows.
