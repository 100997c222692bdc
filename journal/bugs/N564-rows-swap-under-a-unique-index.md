# Two rows that swapped values under a unique index were refused for good

**Found** as a lead, by reading, by an outside check of the clients and connectors, by a model.

**Cause.** PostgreSQL checks an index row by row, so neither could go first.

**Fix.** Rows that are still refused one by one are emptied and written together, in one savepoint. Deleting them first was the other way, but a foreign key could cascade that.

**Test.** `MirrorTest.rowsThatSwapValuesUnderAUniqueIndexArrive`.

**Limit.** They stay refused, and named, if a constraint forbids the empty row, or past [16 MiB of such rows](N432-mirror-refuses-a-permutation.md).
