# The log says how far a backup goes

**Problem.** An outside check with a mock store found three faults (N3003 to N3005), and a reading of the S3 client three more (N3013).

| What happened | Cause |
|---|---|
| An upload of `heads/n1` arrived after later ones. `restore` exited 0 without 20 rows that `status` had listed | A head is overwritten, and any readable one was trusted |
| An upload that had been given up was retried, with the next round's bytes | The client's retries ran on, and each round used one scratch file |
| One bad byte in a node's last log stopped every later round | A round read that file's index, only to learn the time that is in its name |

We then struck every object in turn, and delayed every upload of a round with snapshots in turn. That found four more:

- A damaged **chunk** of a log was never noticed, so the latest time was listed and refused until the next hourly snapshot.
- A damaged layout or release with a larger checksum in its name hid the sound one for good.
- A damaged release that no node keeps any more refused every restore.
- A damaged `parent` refused the restore of every incarnation.

## Heads

The options that were not chosen were argued, and not built.

| Option | |
|---|---|
| End the late retries | A slow store needs no retry to be late |
| A conditional put | Stores may ignore it |
| A new key for each head, and delete the last | Leaves backups that exist as they are, and a coordinator of 0.6.0 sees no head of an upgraded node |
| Work the head out from the indexes | They lack the groups that a node no longer leads, and those that it has only announced. Kept for files up to 0.6.0 |
| **Each log file carries its node's head** | Chosen. It is a second text in the index's frame, since 0.6.0 refuses unknown members |

`heads/` now only bounds the search, which usually lists one hour. With a silent node and a group that stands still, it lists every hour since.
Only the lag meter, which looks every two seconds, goes by `heads/` alone. It can be behind, and never ahead.
A log that went into a store which had gone back is deleted at once, since it would now count.
If the last log is damaged and no head covers it, a restore to the latest time refuses, and prints the `--at` that does without it.

## The rest

- An upload that was given up gets no content for another attempt. Each has `Content-MD5`, and each round a file of its own.
- The audit reads up to 16 MiB of chunks for each plan. All of them would put the whole cluster's log through the coordinator's node. `status` lists no time before the first audit.
- A claim goes by the list of claimants alone, and a loser withdraws. `putIfAbsent` is gone. A cluster that dies inside its claim keeps others out of that empty place.

**A wrong guess.** We put checksums into the names of snapshots' files, in case two leaders uploaded one name. The test passed without that, since the names already have a UUID, and we took it out.

**Left.** Rot in a snapshot's file is found within a day, and in log beyond the 16 MiB only by `backup check`. `status` lists those times meanwhile. [All is now read once a day](bugs/K402-listed-times-that-have-rotted.md).
A restarted node could repeat a log's key, if time and both sizes were equal. The audit would then find the hole.

**Tests.** `LateUploadsTest`, `DamagedObjectsTest` and `S3UploadsTest`. They failed first, but for the cases of deleted objects and of the first byte of all logs at once.
The sweep of late uploads was seen to fail with the search of the log taken out. No test holds `status` to waiting for the audit.
