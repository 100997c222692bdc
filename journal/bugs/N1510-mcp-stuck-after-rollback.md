# N1510: After a rollback, an MCP agent could write to no service

**Found** by an outside check of the clients, by a model. Its writes were `unavailable` on a healthy cluster.

**Cause.** Its task had a read of a table that was gone. Such a receipt is `unavailable`, since a deployment may be under way, and only stale reads are ever dropped.

**Fix.** `Citing` counts that read as stale, so `decisions_list` drops it. Other clients are told to start afresh.

**Test.** `McpCitingTest.aReadOfATableThatARollbackHasTakenAwayCanBeDropped`.
