# A copy that had to delete a row under a foreign key ended the mirror at every start

**Found by** an outside check of the clients and connectors, by a model.

**Cause.** The deletions that end a copy ran table by table, outside the handling of refused rows.

**Fix.** One statement deletes from all of a service's tables, which satisfies the keys among them. If PostgreSQL refuses that, the rows are deleted as the feed's are, and those that must stay are named.

**Test.** `MirrorTest.aCopyDeletesRowsUnderAForeignKey_andNamesOneThatMustStay`.
