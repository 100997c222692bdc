# History in slices

## The problem

A study of 0.6.0 loaded 3 and 30 million actions, and ran three nodes for 16 days on skipping clocks. Nothing leaked, and a first repair hardly depended on the history behind it. But:

- An action took 101 bytes, or about 135 with UUIDs as keys. Half of the index was idempotency keys that had ended after a day.
- The backup only appended, so it never got a merged run. Ten million actions and 720 bases gave 4,138 runs, where the replica had 11. A look-up in the restored store took 17 ms against 0.01, and its first writes waited 4.4 to 5.1 s for merges.
- A run had no limit on its span, and expired whole. The index held 3.5 days for a retention of one.
- A dictionary, which has pieces of the records that it was trained on, was passed on without end. Erasure needs a date on which the last byte is gone.

## The design

[The manual](../docs/internals/storage.md#slices) has the rules. These were the choices.

| Question | Options | Choice |
|---|---|---|
| How long is a slice? | A thirtieth of the retention, as the study said | At least a day. With a retention of one day, each write would have looked for its key in 30 slices, and none would ever have closed |
| Who says so? | Each node's cluster file, or the log | The log. Keys end by the leaders' uptime, which only the engine knows, and replicas then agree without a protocol. It rides on batches that are written anyway, so an idle group sleeps on |
| Which postings end? | All of the key's term; a bit of the mask | A bit. A posting into another service is found by its key for as long as it is in history, which the study had missed. The batch's format rotates masks, or that bit would have cost nine bytes of log a write |
| When is level 3 paid for? | At each seal, as the study said; at closing | At closing. A slice is open for 2 days of 32, and sealing competes with live writes on every replica |
| Do closed segments go to the backup again? | Keep the pieces; replace them | Replace. The records go up twice, and the backup holds `keepDays` of both. Otherwise a restored store would rewrite a month of records as it began to serve |
| Does `restore` merge an old backup's runs? | Before it ends; while serving | While serving. Merging first would add minutes of outage for each partition. Files that a store finds at its start no longer count as a backlog for which sealing waits |

All slices of a node end at one moment, so a process closes only one at a time for every eight cores.

## Bytes

Records of `lab bench old`, in bytes an action. Closing was timed in CPU on a crowded machine, and includes training the dictionary.

| | Short keys, 3 million | UUIDs, 30 million | µs to close, at 30 million |
|---|---|---|---|
| Level -1, 1 KB blocks, as in 0.6.0 | 60.8 | 97 (the study) | |
| Level 3 | 51.2 | 72.6 | 3.7 |
| Level 6 | 48.7 | 71.9 | 7.9 |
| Level 9 | 47.0 | 70.9 | 11.1 |
| Level 6, dictionary of 32 and 64 KB, not 16 | 49.2 | 72.5 | 8.4 |
| **Level 3, 2 KB blocks** | 48.1 | 68.9 | 4.6 |
| Level 5, 2 KB | 48.3 | 70.9 | 6.0 |
| Level 3, up to 4 KB | 46.7 | 67.6 | 4.9 |

The study expected 19 bytes of index, and we got 23.5 (42 while open). It had dropped the keys from runs of many days. A day's run repeats each principal and row, and its first clock value takes five bytes.
That share falls as slices grow: it was 34.4 at 3 million actions. With it, level 3 alone missed both targets by a byte or two, which is why blocks are joined in pairs.
With 1 byte of RocksDB, a closed action takes 93 bytes with UUIDs and 73 with short keys, for targets of 95 and 75. Both are sums: the records were closed again from every tenth slice, and the short keys' figure takes its index from the load with UUIDs, whose terms are the same.
**Measured whole, it is a little more.** We later loaded 30 million actions of each kind (`lab bench old --history 30000000 --scale 0.1 --shape compact --load-only`), and divided the closed files' bytes by their 28.6 million actions:

| Bytes an action | Records | Index | RocksDB | In all | Target | While open |
|---|---|---|---|---|---|---|
| Short keys | 50.2 | 23.9 | 0.8 | 74.9 | 75 | 110 |
| UUIDs | 71.4 | 23.9 | 1.1 | **96.4** | 95 | 147 |

So the target for UUIDs is missed by 1.4 bytes. Blocks of 4 KB had gained 1.3, and a repair would decompress twice as much for each old record. We left it.

The benchmark loads its history in bursts, so its clock values are closer together than real ones, which flatters old and new alike.

Each slice begins without a dictionary, so a quiet store's open slices compress worse than before: 77 bytes against 62 at 20,000 actions a day, and 100 against 97 at 200,000.

## A restored store

The study's program plays 9 million real records into a store, takes 720 bases as the backup does, and then writes to the store that the last base gives. Three runs each, on a crowded machine.

| | Runs in the backup | A search of all history | The longest write |
|---|---|---|---|
| 0.6.0, in the study, at 10 million | 4,138 | 17 ms | 4.4 to 5.1 s |
| No slice is closed, as in a backup of 0.6.0 | 4,023 | 21 to 23 ms, until they are merged | 0.01 and 0.04 s, in two runs |
| Slices close | 295, most of them the last two days' | 0.11 to 0.14 ms | 0.01 s |

So the wait went with the rule about the backlog alone, and the slow searches with closing.

## Ninety days

Three unchanged nodes kept 30 days and a backup of one, on clocks that skipped an hour after each 450 writes. A repair ran each day. No write failed, `verify` passed, and a restore gave equal rows. One run, sampled every five days from day 35 to day 90:

| | Least | Most | On day 90 |
|---|---|---|---|
| One node's history, MB | 54.2 | 58.6 | 55.9 |
| Its history files | 239 | 279 | 239 |
| Its heap, MB | 78 | 91 | 83 |
| Its descriptors | 333 | 372 | 346 |
| The backup's history, MB | 56.2 | 57.7 | 57.5 |
| The backup's history files | 304 | 344 | 332 |

Nothing trends up, and each stays within 8% of the middle of its range. But only the bytes have their most within 10% of their least. The Raft log (66 to 215 MB) and RocksDB (4 to 10 MB) follow cycles of their own, which are large beside so little history.
`SlicedBackupTest` counts the same for a store and its backup alone.

With slices of five seconds, `lab faults --restores` (two restores) and `--backup` (five faults, one a troubled refill) were right. Their stores ended with 78% and 91% of their actions in closed slices.

## What thirty runs cost a repair

A search for a row's next write or read must look into every later slice that has the row. We asked both for each write of a night, 29 days back in 30 million actions, and counted reads of the index.
The comparison merges the same postings into runs of 18, 6 and 3 days, as 0.6.0 would have had.

| Reads a search | Orders | Inventory | Billing |
|---|---|---|---|
| 8 to 11 runs | 1.4 | 0.55 | 1.15 |
| 32 to 35 runs | 4.8 | 2.3 | 3.8 |
| **The same, remembering the gaps that searches have passed** | 3.9 | 1.0 | 3.3 |
| With a tenth of the cache: 8 to 11 runs; 32 to 35; with gaps | 1.9; 5.9; 5.2 | 2.1; 8.8; 4.3 | 1.6; 5.8; 5.0 |
| With no filter in memory, as at full size: 8 to 11 runs; 32 to 35 | 3.0; 9.5 | 0.56; 2.5 | 2.5; 9.9 |

**So the aim that these reads get little dearer is missed: there are two to three times as many.** The study had counted on smaller filters, but a filter is no help for a row that is touched every day in other cells, as this benchmark's damaged orders are.

What that does to `repair_s` was not timed.

| Not built | Why |
|---|---|
| A directory for each six closed slices, with each term's masks by slice | It would give back most of the reads. By our estimate it adds 6 bytes an action at this size, which misses that target, and a third kind of file |
| Filters by term and bit of the mask | About 3 bytes an action, and filters four times as large |
| Reading a filter's word from its file, which the system would keep cached | It helps only where filters do not fit, which we could not measure. Frames of 64 KB would need a new layout to be checked |
| Merging closed runs across slices | They would no longer expire whole, or go to the backup once |

## What went wrong

- The first tests of crashes and refills closed nothing. A store's first slice lasts a day, and the random work covered less. One assertion that something had closed showed it.
- So did the first fault run: its loaded history had begun a slice that lasted until midnight. A slice now ends early once slices are to be shorter, which a lowered retention needs too.
- To have slices close in a fault run, we first shortened the keys' lifetime. But the run repeats writes of any age. `RapidSlices` shortens only the slices, and keeps the keys in them. Dropping keys is therefore met only by tests and by skipping clocks.
- Keys now age on each tick, in a value that is saved only with the next batch. A repeat writes no batch, so a new leader lost that time, and `WrongClockTest` failed. A keyed request saves it again.

## For erasure

A record's bytes are in its slice's files and nowhere else in history. They leave a replica when the slice's last record has expired: by the slice's end, plus the retention, plus 25 hours, unless something holds expiry back.
They leave the backup `keepDays` later. A file of 0.6.0 or before may have a dictionary from any earlier time, so no date can be given until the last of those has expired. Rows, revisions, the Raft log and kept folders are not in slices.

## Not built

**Tiering** would evict old slices' records to the backup, and free about 70% of the disk. It weakens the promise: one lost object would lose what three replicas had, old damage could not be repaired while the store is down, and a drill's pruning could delete live history.
In the study, fetching records on demand made a tenth of the night take 159 s, against 9. It deletes no code, since a cluster without a store still needs local history.

**Floors** would let a refilled or restored store serve before it has its old slices. A missing slice must then never look like "no posting", in every caller, and a replica would vote while it is not whole. That is about 1,500 lines in the paths that decide right answers, and it shortens only the rarest outage. Whole closed slices are what it would need, so it can come later.

**Columns** at 64 KB and level 9 gave 33 and 54 bytes in the study, and are not worth a second format.

## The disk's forecast

A trend of free space would have needed a day of samples after each start, since slices go once a day, and would take a refill or another program's files for growth. `DiskForecast` goes by the dates of the history files instead. It misses growth of rows.
At first it also missed logs and snapshots, and said "four days" [two minutes before three disks were full](peak-season-by-node.md). With 250 replicas on 8 GB, their logs' files of 8 MiB alone can take half of the disk.
Subtracting each log's ceiling would have alarmed for idle partitions that never reach it. So each log grows towards its ceiling at its own rate (`LogGrowth`), and the reserve at which writes are refused counts as full. That run was not repeated.
While adding the forecast we found that a repair which needs approval stopped all expiry without counting as overdue. It now counts.
