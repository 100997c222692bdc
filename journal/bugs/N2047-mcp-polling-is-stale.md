# N2047: Polling a row made an MCP task stale

**Found** by an outside check of the clients' fixes, by a model. 45 reads of 50 KB were enough. The fix of N1503 caused it.

**Cause.** Every repeat was kept, until the task overflowed.

**Fix.** Of an unbroken run of equal reads the first and the last stay, as in a session.

**Test.** `ReadSetsTest.allOfEqualReadsReachANewLeader`, and for N1503 `McpCitingTest.aWrongReadStaysCitedThoughItsValueComesAgain`.
