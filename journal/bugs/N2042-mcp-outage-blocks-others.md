# N2042: One task's writes to a dead service blocked all MCP writes

**Found** by an outside check of the clients' fixes, by a model. Others were `overloaded` after 8 s. The fix of N1604 caused it.

**Cause.** They held all the memory for cited reads while they waited.

**Fix.** A write waits for its group's leader before its reads take room. A first fix gave one principal half of the room, which two could still fill.

**Test.** `McpCitingTest.largeTasksThatWaitForADeadServiceHoldUpNobody`.
