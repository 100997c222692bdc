# A failed sync, and bytes that only the cache has

When `fsync` fails, Linux keeps the bytes in its page cache, marks them clean, and reports success for the next sync. A
replica that fails reopens its files a second later. In 0.3.0 it read the unsynced entry back from the cache, synced the
file to no effect, and acknowledged the entry. The [mark](disk-rule.md) agreed, since it was compared with the same cache.

## Every place that trusted a read

| File | In 0.3.0 | Now |
|---|---|---|
| Log | Opening synced the last segment, and wrote nothing. | Opening copies that segment's whole records to a new file, syncs it and renames it. After a failed write the log takes no more, so no earlier segment can be in doubt. |
| Vote | Opening already wrote it again. But JRaft only logs a failure to save a new term, and goes on: it could save that term's vote under the old term, or acknowledge an entry. | The file takes nothing after a failure, and a failed replica's answers in flight become refusals. |
| A half-fetched snapshot | The next fetch went on from the end of the file, and its checksum passed from the cache. | The last 17 MB, which is all that can be unsynced, are written again first. |
| Names | A folder that existed, and a snapshot that had been renamed, were taken as synced. | Opening syncs them, before JRaft deletes the older snapshot. |
| Mark | It moves only after the sync, and a failure to move it stops the replica. | Unchanged. |
| The store | A failed checkpoint fails every later one, and a replica reopens from its log's snapshot. | Unchanged. |

Syncing a folder again is weaker than writing it again. It relies on the file system stopping when its journal cannot be
written, as ext4 and XFS do.

## Options for the log

| | |
|---|---|
| Cut the failed append off at once | The cut can fail too, and the process can die first. |
| Drop what lies beyond the mark | There is no mark before a disk is proven, or without memory-backed storage. |
| Write the segment again in place | It puts acknowledged records at risk during every start. |
| Copy it | Up to 8 MB and one entry at each opening, and it needs that much free space, as the store does anyway. Chosen. |

They were compared by reasoning, and not timed.

## Why the checks missed it

The fault runs' disk refuses writes, slows syncs, and loses what was not synced. It never fails a sync, and it takes any
call of `fsync` as saving the whole file, which is the same wrong belief that the code had. `FailedSyncTest` does not
share it: it destroys the pages that the log was reopened from, and expects the entries to survive. Its four cases fail on 0.3.0.
No check makes a real `fsync` fail yet, and none covers the refusal of answers in flight or the syncs of folders.
