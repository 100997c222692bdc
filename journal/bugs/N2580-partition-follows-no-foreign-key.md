# N2580: Work in a partition stood unasked under a wrong parent

- **Found by** an outside check of attached databases, by a model. A line stayed at 10 for 100, if both `orders` and `lines` were partitioned, or if the parent had once been renamed and converted.
- **Cause.** `unpick.describe` read only the partition's own constraints, and those to a parent's partitions are on its root. And a parent's migration gave a new layout to the child's root, but not to its partitions.
- **Fix.** It reads the ancestors' keys too, matching columns by name. A migration reaches the partitions of the tables that are related to it, also when it creates a partition.
- **Test.** `ParentsTest.soMayBothTables` and `aPartitionFollowsItsParentsNewName`, which failed before the fix.
- **Wrong guess.** A plain child was thought to miss its parent's newer partitions. `aParentsPartitionMayBeNewerThanTheForeignKey` passed at once.
- **Cost.** Such a migration describes each of those partitions, and each row is reported with one name for each partition of its parent. The migration is measured in [N2670](N2670-new-partition-stalls-writers.md), and the rows are not.
