# N2102: `restore status` prints a revocation that an unblocking had ended with no `--until`, which would undo later work

**Found** by an outside check of the fixes to the backup, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `OrderedRevocations.asOrdered` ignores `lastClock`. With the right end, `restore release` still refuses.

**Open,** with no test yet.
