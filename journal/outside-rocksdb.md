# RocksDB, read against its source

Our use of RocksDB was read against its source at the tag `v11.8.1`, the version that we ship. Paths are RocksDB's.
Each fix has a test that was seen to fail without it, except where this says otherwise.

## Faults found

| Assumed | The source says | Now |
|---|---|---|
| A write fails when the disk does | A stalled write goes on waiting while a recovery is pending (`DelayWrite`, `db/db_impl/db_impl_write.cc`). A full disk starts one (`HandleKnownErrors`, `db/error_handler.cc`). That recovery flushes (`ResumeImpl`, `db/db_impl/db_impl.cc`), and a flush must first pass the waiting write (`FlushMemTable`, `db/db_impl/db_impl_compaction_flush.cc`). **Each waits for the other, also once there is room.** | Writes never wait inside RocksDB. `RocksWriter` tries again each millisecond, and so sees the error or an interrupt. |
| So does a checkpoint | It waits for room in level 0 (`WaitUntilFlushWouldNotStallWrites`). A compaction that meets a full disk is only a soft error, which does not end that wait. | We wait for the room first. If a compaction fails meanwhile, that is a full disk. |
| A quota is reported as no space | Only `ENOSPC` is (`IOError`, `env/io_posix.cc`). | The text is read too. |

**The hang** had been suspected, and never seen. We wrote 1 KB values flat out into a store with the default memory,
had the fault runs' library refuse writes for 3 s, and then gave the room back.

| Tries that were still stuck in `RocksDB.write` 15 s later | Before | After |
|---|---|---|
| Ordinary syncs | 3 of 10 | 0 of 10 |
| Syncs of 100 ms | 7 of 10 | 0 of 10 |

It takes both memtables full at the moment when the flush fails. The replica's thread then waited for the write, so only
a restart of the node would have helped.

| Option | Why not, or why |
|---|---|
| `max_bgerror_resume_count = 0` | It does not govern recovery from a full disk (`SetBGError`). |
| A listener that declines recovery | Java's `BackgroundErrorReason` lacks the reason for a flush without a log, so the callback would throw before it reached us. |
| Ask whether writes are stopped, then write | The stop can begin within the write (`PreprocessWrite`). |
| Fail at any background error | A compaction without room harms nothing until level 0 is full, and the history's merges put up with the same. |
| `no_slowdown`, and wait ourselves | Chosen. A refused write changes nothing, and sets no error (`WriteStatusCheck`). |

With `no_slowdown`, RocksDB's throttle from 20 files in level 0 would become a stop, since it charges each refused
attempt (`GetDelay`, `db/write_controller.cc`). So the throttle is off, and writes stop at 36 files, as before. Three
million puts of 100 bytes, alternating, on a machine that was busy with other work:

| | Thousand puts a second | Longest `apply`, ms |
|---|---|---|
| Before | 465, 420, 513 | 590, 452, 507 |
| After | 505, 572, 633 | 209, 104, 138 |

That shows no loss. The machine was too noisy to claim a gain.

The first test of the checkpoint passed without its fix. RocksDB moved a file down instead of rewriting it, and then the
flush failed, not the compaction.

## What held

| Assumed | Checked |
|---|---|
| A checkpoint holds every write, with no log | `GetLiveFilesStorageInfo` (`db/db_filesnapshot.cc`) flushes, and returns a failed flush's error. There is one column family and one writing thread, so nothing needs to be atomic across families. |
| A key that "cannot exist" needs no tombstone | `KeyMayExist` answers no to an I/O error, which would bring a deleted row back. But it reads only the cache, also for partitioned indexes (`PartitionIndexReader::NewIterator`), and a miss there counts as yes (`BlockBasedTable::Get`, `TableCache::Get`). Of 300,000 keys deleted through a cold cache, none came back. |
| Other write errors stop RocksDB | They are fatal or unrecoverable by the tables in `db/error_handler.cc`, and the next write returns them. |
| Nothing calls a closed RocksDB | `RocksDB.close` waits for no caller. We end our background threads first, iterators live within one call, and the owner's calls check. |
| Nothing native leaks | Over 1,000 rounds of open, write, checkpoint, 500 scans and close, there were 12 open files each time we looked. Memory grew 34 MB in the first 250 rounds, and under 3 MB in the other 750. |
| Clearing a draft frees its disk | A cleared space of 240 MB was gone by the second checkpoint, 1.5 s later. |
| RocksDB's manifest stays small | Our limit is now only a floor: it may reach six times its compacted size (`TuneMaxManifestFileSize`, `db/version_set.cc`). |

## Left as it is

- All of a node's stores share one flushing thread and one compacting thread (`db/db_impl/db_impl_open.cc`), and each
  sleeps for a second after an error. We did not measure whether more would help a node with many busy replicas.
- A read that fails with an I/O error reopens the replica, and only the scrub takes it for damage. So a bad sector that
  replay keeps hitting leaves the replica `failed` until its folder is removed. Calling it damage would strand a group
  whose majority had a passing error.
- RocksDB's own log gains a line for each stall, and is dropped only when the store closes. It held under 4 KB after the runs above.
- The table format is RocksDB's default, now 7. An upgrade that changes the default must raise our manifest's version.

## Stopping a node

`unpick down` and `restart` killed a node after 15 s, and the systemd unit after 30 s. The node allowed itself 30 s for
handovers, 30 s for snapshots and 30 s for each replica, and had no limit overall. A kill loses nothing, but costs a replay.

`StopLimits` now has each step's limit, and their sum of 80 s, after which the process exits. The commands wait 10 s more,
and a test holds the unit to the same. The longer wait would have slowed the restart that cures a stuck handler, so a
replica that is known to be stuck gets no snapshot and one second.

No test covers the commands' own wait, since it would have to outlast the old one. We paused a node for 25 s during
`unpick down`: the command waited, and the node went on to stop by itself.
