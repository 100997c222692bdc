# N2040: An MCP agent stayed stale once a repair removed a row

**Found** by an outside check of the clients' fixes, by a model. Reading it again did not help. The fix of N1502 caused it.

**Cause.** A read of a missing row names no fields, so it did not cover the stale one.

**Fix.** It covers them all.

**Test.** `McpCitingTest.aReadOfARowThatARepairRemovedCanBeMadeAgain`.
