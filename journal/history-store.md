# The history store

## The problem

A repair makes a few index look-ups and record reads for each action, anywhere in 30 days of history,
and has about 30 µs an action in all. The live path appends on three replicas and asks the index about
a new idempotency key on every request. A node may have 512 MB, and an action 150 bytes of disk.

The first spikes, on 16.8 million synthetic actions, ruled out the obvious store:

| | Actions/s | CPU µs an action | Bytes an action |
|---|---|---|---|
| A RocksDB entry for each read and write | 34,500 | 46 | 175 |
| zstd blocks, and an index for each file | 756,000 | 1.4 | 114 |

They left one question open: look-ups grew with the number of files.

The figures below are from `StoreBenchmark`: records of about 200 bytes with five postings each, 96 MB
of memory. The machine was a shared 32-core virtual one, and each figure is one run. Repeats differed
by up to 1.7 times when it was busy, so only the large differences count. Commit `e289ce0` has the
alternatives as system properties (`block`, `level`, `fanin`, `growth`, `nowarm`).

## Merging the index

10 million actions. These runs also differed in block size and zstd level, which moves the CPU column.

| Merge | Runs | Row look-up, µs | Hot term, no match, µs | CPU µs an action |
|---|---|---|---|---|
| Never | 839 | 140 | ran out of time | 4.9 |
| 2 or more runs, doubling | 6 | 3.0 | 2.3 | 8.4 |
| 4 or more, doubling | 5 | 3.1 | 1.5 | 7.6 |
| **6 or more, tripling** | 5 | 3.2 | 1.5 | 6.8 |
| 8 or more, fourfold | 10 | 3.7 | 4.9 | 6.9 |
| 16 or more, eightfold | 17 | 3.4 | 8.4 | 6.2 |

Without merging the index also took 61 bytes an action instead of 42, because busy terms repeat in
every run. A look-up is nearly, not wholly, independent of the history:

| Actions | Record, µs | Row look-up, µs | New idempotency key, µs | Peak resident, MB |
|---|---|---|---|---|
| 1 million | 4.4 | 2.2 | 0.6 | 292 |
| 10 million | 5.3 | 2.7 | 0.8 | 331 (with rows) |
| 100 million | 5.7 | 4.1 | 6.4 | 295 |
| 100 million, on a saturated machine | 7.8 | 5.7 | 11.1 | not read |

At 100 million the filters of the largest runs no longer fit their 18 MB, so each of those costs a
read. The resident size includes a 160 MB heap. With glibc's default arenas it was about 75 MB more.

## Reading or mapping

We aimed at 1 µs a look-up and missed. We had guessed 0.5 µs for a cached `pread`. A run is laid out
so that a look-up needs only one, but on this machine that one is the whole cost. Random reads of a
cached 293 MB run, in a throwaway loop:

| | µs |
|---|---|
| `pread` of 1 KB into the heap | 2.4 |
| `pread` of 512 bytes into a direct buffer | 2.0 |
| Mapped, all pages resident | 0.3 |
| Mapped, unloaded every 512 reads to cap it near 32 MB | 5.8 |

Mapping wins only if resident memory may grow with the index, so we read.

## Blocks

| Block, zstd level | Bytes a record | Read, µs |
|---|---|---|
| 256 B, 1 | 88 | 7.7 |
| 512 B, 1 | 82 | 7.2 |
| 1 KB, 1 | 76 | 7.5 |
| 4 KB, 1 | 71 | 13.6 |
| 1 KB, 3 | 72 | 6.8 |
| **1 KB, -1** | 76 | 6.1 |

Smaller blocks were no faster, since the read dominates. Level -1 leaves out Huffman coding of
literals and lost nothing here, where the literals are mostly random. Records with much free text may
do better at level 3, and the format allows a change at any time.

## Cold files

With the files dropped from the cache, the first 100,000 row look-ups took 25.9 µs each. Reading a
file through in the background, once its look-ups have waited for 3% of the time that this takes,
made that 5.5 µs. It did nothing for records (13.2 against 15.1 µs), perhaps because they are read in
order and the kernel already reads ahead.

## Values

A put is a write to a hash table without objects, and each generation goes to RocksDB in key order.
We did not build the alternative of ingesting each generation as a finished table file. A read that
reaches RocksDB is the slow path: 10 to 15 µs for a hit, 2 to 4 µs for a miss, and 25 to 30 µs for a
short scan. Drafts that outgrow the cache pay that too, though their misses stay under 1 µs.

## What went wrong

| Found by | Fault | Fix |
|---|---|---|
| Benchmark at a fixed rate | `apply` stalled for 374 ms at 100,000 actions/s. Training a dictionary took 190 ms, on the sealing thread. | Train beside it, on half the sample. At 50,000 actions/s the worst call was then 15 ms, and p99 1.4 ms. |
| Loading 100 million actions | A stall of 4 s. By our reading, two long merges held both threads while small runs piled up. | A merge starts only if it is at most half the size of the running ones. The worst stall flat out fell to 0.34 s. |
| Profile | Joining segments cost 0.8 µs an action, with one system call a block. | Sequential readers keep a window. |
| Review | Cancelling a checkpoint's future leaked a permit, so `close` would hang. `close` could also interrupt the caller's continuation. | The caller gets a future of its own. |
| Review | A bounded clear sorted all of a space's buffered keys on the live path. | It sorts 2,048 and passes over the rest. |

The property test, 25 kills and 2,400 flipped bits found no fault. A 60 MB file system that filled up
gave `DiskFullException`. A real power cut has not been tried on the store alone: its safety rests on
reading nothing but a synced checkpoint.
