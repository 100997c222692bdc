# N2132: Attaching made a delete from a foreign table hit other rows

- **Found by** an outside check of attached databases, by a model. With nobody revoked, `DELETE ... WHERE id = 1` also deleted row 3. No release had it.
- **Cause.** The fix of [N2009](N2009-foreign-partition.md) gave foreign tables a trigger for each row. `postgres_fdw` then writes by `ctid`, which the partitions of a remote table share. That was taken for a mere cost in time.
- **Fix.** A foreign table and each table above it have a trigger for each statement. One function makes and mends all triggers.
- **Test.** `ForeignTablesTest.aDeleteHitsOnlyItsOwnRow_thoughRemotePartitionsShareAddresses`, which failed before the fix.
- **Cost.** One call for each statement that writes through such a parent.
