# N5201: The mirror kept an erased customer's row of a rolled-back table

- **Found by** an outside check of the operator's tools, by a model. A release that had added a table was rolled back, and a customer was erased. Her row stayed in PostgreSQL, while the mirror called itself current.
- **Cause.** The feed drops the changes of a table that the release lacks, deletions too. So erasures and repairs never reached the rows that a follower already had.
- **Fix.** A cursor counts the tables whose rows it has shown. If the active release has fewer, the feed resets, and the copy leaves that table empty, as reads do. A cursor of 0.7.0 has no count, and resets at the first such change.
  Naming the table from the kept jars was the other option. It would put tables into the feed that the schema does not describe.
- **Test.** `RollbackTest.aFollowerKeepsNoRowOfTheTableThatARepairRemoves`.
