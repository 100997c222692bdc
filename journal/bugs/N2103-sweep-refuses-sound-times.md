# N2103: After one object of the oldest hour was missing, `restore` refuses that hour's earlier times

**Found** by an outside check of the fixes to the backup, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `ChainAudit.sweepNextHour` stores a gap over the whole hour, and `Backup.planAt` tries a gap's times only between windows. It came with the fix of K107.

**Open,** with no test yet.
