# N2009: A revoked role wrote to a foreign partition through its parent

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** A statement's trigger does not fire for a partition.
- **Fix.** Foreign tables have a trigger for each row.
- **Test.** `ForeignTablesTest.aBlockCoversEveryWayToOne`.
- **Cost and limits.** PostgreSQL no longer sends an update of a foreign table as one remote statement. That lost rows, so [N2132](N2132-foreign-delete-hits-other-rows.md) replaced this fix.
