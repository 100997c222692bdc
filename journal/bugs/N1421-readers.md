# N1421

The list of readers omitted those of views and partitioned tables.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Only the table's own privileges were asked about.
- **Fix.** Views and parent tables are followed.
- **Test.** `ApplicationTest.readersThroughViewsAndParentTablesAreListed`.
