# N2269: After a rollback, an MCP agent could not read a row again whole

**Found** by an outside check of the clients' fixes, by a model. It stayed `stale-receipt`.

**Cause.** Its stale read had a field that no new read has.

**Fix.** A read with no `select` covers any earlier one.

**Test.** `McpCitingTest.aRowIsReadAgainWhole_thoughARollbackHasTakenAFieldAway`.
