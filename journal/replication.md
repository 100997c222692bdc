# Replication: SOFAJRaft, on our own links and log

[MicroRaft](microraft.md) has since replaced SOFAJRaft. The links and the log are still the ones chosen here.

## The library

Early spikes, each one short run on three processes with fsync:

| | SOFAJRaft 1.4.1 | Ratis 3.3.0 | MicroRaft 0.9 |
|---|---|---|---|
| A follower with an empty or old disk recovers | 8 of 8 | 0 of 8 | stuck |
| Stale reads from a paused ex-leader | 0 of 6 | 5 of 6 | not run |
| 2 GB snapshot, 256 MB heap | 10 s | out of memory | held in heap |
| 1 KB entries/s, saturated | 113,000 | 21,000 | 137,000 (toy store) |

SOFAJRaft is thinly maintained, so it stays behind `ReplicatedLog`. We keep its consensus, replicators and snapshot
transfer, and replace its network and its disk through its own extension points.

## Links in place of Bolt

This was decided by reading, and the two were not timed against each other. Bolt has no authentication without TLS, and
its TLS is set by system properties. It names peers by address, so moving a node would change the membership. JRaft
waits for its connections while holding the node's lock. Commands and messages needed a transport anyway, so one layer
on Vert.x now carries everything on one port. Appends and their acknowledgements are handled on its event loop. Bolt,
Hessian and JRaft's admin calls are not reachable at all. The layer also tells us when a leader's connection closes,
which is what makes [failover](elections.md) quick.

## The log: segments, not RocksDB

Eight logs in one process, each synced append followed by the read that JRaft makes of it. Two runs, on a shared
32-core machine at a load of about 55. The benchmark and the loser's set-up are in commit `d494ae8`.

| | JRaft's RocksDB log, as it comes | Segments |
|---|---|---|
| 2 KB: time an append | 946, 860 µs | 447, 449 µs |
| 2 KB: CPU an append | 170, 149 µs | 67, 77 µs |
| 2 KB: resident memory | 481 MB | 139 MB |
| 64 KB: time an append | 1,476, 1,597 µs | 1,435, 1,259 µs |
| 64 KB: CPU an append | 437, 458 µs | 395, 308 µs |
| 64 KB: resident memory | 978 MB | 161, 134 MB |

Tuning would have cut RocksDB's memory, but not the time. A 4 KB write with `fdatasync` took 0.43 ms when it grew the
file and 0.18 ms when it overwrote zeros, because only the first commits the file system's journal. So small appends
go into zeros that were written ahead. Owning the log also gave the [mark](disk-rule.md) its place: between the sync
and the acknowledgement.

## What reading JRaft's source turned up

- It loads the whole previous entry to learn its term, on every append and heartbeat. The last entries stay in memory.
- `readIndex` does not say which term it confirmed, so a replica that lost and regained leadership could vouch for an old
  machine's read. We compare the term afterwards.
- It confirms reads with only the new side of a joint configuration. We change one member at a time.
- After a failed handover it restarts the same term with proposals undecided. We stand for a new term instead.
- Its pools have no queue, and a refused task stalls a follower for good. Its timers are threads that wake each millisecond.
- A scanner's period is the election jitter. At our 30 ms, it woke 34 times a second in every replica.
- It takes over SIGUSR2, which the JVM uses to sample threads for flight recordings.
- Its description of a snapshot has no checksum, so each snapshot has a seal that repeats it.
- It replaces a follower's snapshot before the new one is checked.

## One machine a term

The first host committed an empty marker entry before each machine, so that a spoiled machine could be replaced within
a term. Machines number their batches from the term, though, and needed a small number that always rises. Standing for
election again gives that, decides every proposal in flight, and removed the marker.

A failed read barrier first did the same. Behind a partition that raises the term, and deposes the next leader when
the partition heals. The barrier is now repeated until the log steps down.

## Bugs that the tests found

| Test | What went wrong | Fix |
|---|---|---|
| Damage a leader's snapshot, wipe a follower | Both stopped as damaged, and each waited for a running majority before it would rebuild. | A fetched snapshot is [checked before it replaces anything](catching-up.md). The leader checks its own when a follower rejects it. |
| A fault run on seven machines | A leader that had just been deposed asked to confirm a read, and JRaft tried to forward that to its successor. The message had no tag, so the machine was replaced with an error. The check of the term would have refused the answer. | A forwarded read is refused at once. |
| The same run | After a reboot, `up` killed all 22 nodes that it had started because one of them exited. | Only a first start is all or none. |
| A damaged leader, again | RocksDB's working manifest was damaged, and the next checkpoint copied it under a fresh, matching checksum. | Verifying a snapshot also opens it. |
