# N1410

A revoked role wrote to excluded tables.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** Only the recording trigger refused it.
- **Fix.** Tables that are not recorded get a trigger that only refuses.
- **Test.** `ApplicationTest.aRevokedNameWritesToNoTable`.
- **No fix is possible** for a `TRUNCATE` of a foreign table on PostgreSQL 15. Both hooks were tried: "Foreign tables cannot have TRUNCATE triggers", and "event triggers are not supported for TRUNCATE TABLE". A `REVOKE` cannot single out a pooled name, or a role that has the right through a group.
- **So the right is not given.** There, `attach check` and `GRANT` refuse it to all but the owner, and a parent table's `TRUNCATE` has a trigger of its own (`ForeignTablesTest.alsoItsTruncation_whereThatCanBeGranted`).
