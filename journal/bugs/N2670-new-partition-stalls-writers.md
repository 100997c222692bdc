# N2670: A new partition stalled writers

- **Found by** an outside check of the fix of N2580, by a model. With a foreign key between two tables of 180 partitions each, a write waited 12.3 s for a new partition, 4.4 s for a new column and 3.9 s for a detachment.
- **Cause.** That fix describes each child partition with an entry for each parent partition. Turning on each of the new partition's triggers did all that again.
- **First fix.** Our own statements visit no related table, and an entry takes fewer queries. The waits are 2.6, 2.2 and 2.8 s, in one run on a busy machine. In another, the detachment took 3.7 s. The 360 descriptions are the same as before.
- **Test.** `ParentsTest.aNewPartitionVisitsEachRelatedTableOnce`, which was not run without the fix. At 180 partitions, the count that it bounds fell from 726 to 366.
- **Wrong guess.** A column in `tables.sql` for a table's own name saved nothing, since PostgreSQL still computed the other names.
- **Second fix.** A child's layout names only the partitioned table, and each partition's names its ancestors. The adapter joins the two (`Partitions`). A new partition then describes only itself (`ParentsTest.aNewPartitionVisitsNoRelatedTable`), and any other migration each table once.
  At 180 partitions each, in one run on a busy machine, a new partition then took 0.08 s in place of 2.5, a new column 1.1 in place of 1.5, and a detachment 0.8 in place of 2.4.
