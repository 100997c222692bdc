# Disks at their limits

## The problem

An outside check of limits, by a model, filled disks to the last byte in four ways (N5101, N5102, N5104, N5106), and reads stopped in three. Only a live write asked for room, and only on its leader's disk.

## The rules

| Who writes | Rule | Where |
|---|---|---|
| A live write | Nodes tell each other their free space. A group goes by the fullest disk that its commits need | `GroupRoom` |
| Repairs, calls and postings | Under 2 GiB, each node paces them to use up what is left in no less than 64 s. They stop at three quarters of the reserve. Under the reserve, a group also leaves packets with their senders while it pauses | `GroupRoom`, `Partition` |
| Healing | A copy counts with its log, and so do those on their way. It has to leave twice the reserve | `Allocator` |
| Fetched snapshots | Together only if all fit. One alone may use half of the reserve. One that waits keeps no parts | `FetchRoom` |

## Options

| Option | Why, or why not |
|---|---|
| Keep the lead on a full node, so that it refuses | The expected-failure test asked for that. It fails when the leader has room from the start, or one follower is full and the other dead |
| Followers refuse entries | A revocation, a discard and expiry need entries too |
| Stop repairs at the reserve | The small repair that an operator needs just then would wait. And a large one writes 100 MB a second, while news of a disk is up to 3 s old |
| Stop all of a machine's slices | Look-ups resume there too |

## What failed

**One fetch at a time was not enough** for N5106, as had been reckoned. With that alone its script failed in 2 of 2 runs.

1. A store that compacts just after a snapshot has its rows twice, until the next one. An idle group takes none, and a replica that waits for a fetch has no new entry to take one at. One replica held 100 MB that way.
   So a tight node renews such snapshots, even at the same index (`SnapshotRenewals`). The two folders' names differ by a leading zero, which every release reads.
2. The first renewal gave way to borrowers, and a waiting fetch nearly always has the snapshot borrowed. The old folder now stays until it is free.
3. A fetch took from 86 to 151 MB for the same rows, so it may not fit at all beside the old files. After 10 s with no fetch running, one replica now deletes those, if that would help and the group is sound without it.

## What it costs

- Each answer to a node's ping has two more numbers. With over 2 GiB free, a slice does one more comparison. Neither was timed.
- A replica that has deleted its old files cannot vote until it has been refilled, and is no copy to resume from.
- Healing moves less on full disks. In N5102's script it moves nothing, and says that no node has room.

## What is left

- One full follower of three still stores every write until its replica stops. It recovers once there is room.
