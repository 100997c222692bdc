# A running mirror missed new services and dropped tables

- **Found by.** An outside check of the mirror, by a model.
- **How it showed.** It said that it had caught up, without a new service's tables, or without a dropped table whose rows did not change.
- **Cause.** The services were chosen once, at the start, and only a write could notice a drop.
- **Fix.** `Mirrors` asks for the schema every two seconds. `Shapes` checks the tables and columns before each page.
- **Test.** `MirrorTest.aRunningMirrorFindsANewServiceAndADroppedTable`.
- **Costs and what failed.** One query of PostgreSQL's catalogue for each page.
