# N2101: A restore lists no lost answer about an outside effect, and no removal of a webhook. A payment that was made by hand can then leave again

**Found** by an outside check of the fixes to the backup, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. `OrderedRevocations.othersIn` reads only the orders of repairs. `restore status` does list the effect as one that may have left.

**Open,** with no test yet.
