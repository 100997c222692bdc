# An erasure missed what an earlier delete had cascaded to

**Found by** an outside check of cases from public bug reports, by a model.

**How it showed.** An agent deleted two customers with their addresses, and one was erased. Her address had no parent, so the whole undo was refused.

**Cause.** Cascades were followed only in the erasure's own transaction.

**Fix.** The erasure follows each cascading foreign key through the journal's deleted rows. See [erasing in a database](../erasing-in-a-database.md).

**Test.** `ErasureReachTest.whatHerDeleteWouldHaveCascadedToGoesToo`, and the two tests after it.
