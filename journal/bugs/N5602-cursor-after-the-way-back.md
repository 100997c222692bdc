# After a restore with 0.7.0, the feed refused a cursor of this release

**Found by** an outside check of the fixes to files and nodes, by a model.

**How it showed.** A cluster was upgraded, a follower began a copy, and the cluster was then restored with 0.7.0. The follower got 400, "The cursor is not one that the feed gave", and not `reset`.

**Cause.** The cursor had gained the member `tables`, and 0.7.0 refuses members that it does not know. [The plan for formats](../format-changes.md) overlooked what clients keep.

**Fix.** That count is now in the high digits of the partition to ask first. 0.7.0 finds no such partition, and begins with its first.

**Rejected.** A step in the manual's way back. Every follower would have needed a person, in the middle of a restore.

**Test.** `FeedCursorTest` holds the cursor to the members of 0.7.0. The finder's script ran both releases.
