# After a restore with 0.7.0, the feed refuses a cursor of this release

**Found by** an outside check of the fixes to files and nodes, by a model. **Open.**

**How it shows.** A cluster is upgraded, a follower begins a copy, and the cluster is then restored with 0.7.0. The follower gets 400, "The cursor is not one that the feed gave", and not `reset`.

**Cause.** The cursor has gained the member `tables`, and 0.7.0 refuses members that it does not know. [The plan for formats](../format-changes.md) overlooked what clients keep.

**Not done.** The count could hide in a member that 0.7.0 tolerates. That would be code only for an old release, and the failure is loud and loses nothing. The manual's way back has the step instead.

**Test.** None, since it takes both releases.
