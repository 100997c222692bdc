# After a conversion, an erasure failed for good

**Found by** an outside check of cases from public bug reports, by a model.

**How it showed.** It said that rows were inserted again and again, though her row was deleted, and history still showed it.

**Cause.** No delete follows a row in a generation that has ended, so it counted as alive. Tables whose place a copy had taken were not searched.

**Fix.** A row of an ended generation is erased if it last had the key. See [erasing in a database](../erasing-in-a-database.md).

**Test.** `ErasureReachTest.everyGenerationOfTheTableIsReached`.
