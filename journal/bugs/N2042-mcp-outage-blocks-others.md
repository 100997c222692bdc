# N2042: One task's writes to a dead service blocked all MCP writes

**Found** by an outside check of the clients' fixes, by a model. Others were `overloaded` after 8 s. The fix of N1604 caused it.

**Cause.** They held all the memory for cited reads while they waited.

**Fix.** That of N1609: one principal has half. Two such principals can still fill it.

**Test.** `ReadsInMemoryTest.onePrincipalLeavesRoomForAnother_butNotForAThird`.
