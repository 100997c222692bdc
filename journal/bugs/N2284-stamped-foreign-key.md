# N2284: A kept assignment was lost if it changed nothing, and a trigger stamped a foreign key

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** A row in which only a foreign key changed was taken for the end of a cascade.
- **Fix.** A table's own update can cascade to it only by a key that leads back to that table.
- **Test.** `ValuesTest.anUnchangedValueIsAssignedThoughATriggerStampsAForeignKey`.
- **Cost and limits.** With such a key the column is still repaired, and the write awaits a decision.
