# N2104: After a drill with the real cluster file and secrets, a real node with a new disk cannot link

**Found** by an outside check of the fixes to the backup, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `IncarnationFile.adopt` drops the running peers' answer if theirs is the first incarnation. It is another form of K216.

**Open,** with no test yet.
