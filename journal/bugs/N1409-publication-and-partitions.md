# N1409

A publication for all tables, or a foreign key to a partitioned table, stopped the adapter.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The inbox had no replica identity, and a partitioned parent had no name.
- **Fix.** Every table has an identity, and such a key refers to the partitions.
- **Test.** `ApplicationTest.aPublicationForAllTablesStopsNothing` and `ParentsTest.theParentMayBePartitioned`.
