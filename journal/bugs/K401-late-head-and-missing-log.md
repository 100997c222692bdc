# K401: A late head hid that the last log was missing

**Found** by reading [the fix before it](../late-and-damaged-objects.md), by a model.

**How it showed.** An old upload of a node's head arrived after its last one, and that node's last log file was then lost from the store. `restore` ended a round or more earlier, and did not say that anything was missing.

**Cause.** The head is overwritten. With both faults, the store had exactly the objects that it had before that round.

**Fix.** Each round also puts an empty mark with its log's name into `last/`, and deletes the one before. No late upload can set that back. A restore to the latest time refuses if a later marked log cannot be read, and prints the `--at` that does without it.
Release 0.7.0 does not list that folder.

**Rejected.** Two heads in turn: a late upload can still set the later one back. Marks only after an upload has timed out: nothing says for how long.

**Cost.** One more put and one delete for each node and round, beside two puts.

**Test.** `LateUploadsTest.norIsAMissingOne`. `BackupTest` counts four changes for each idle node, where it had two.
