# N2263: Of three equal reads, a wrong second one was not cited

**Found** by an outside check of the clients' fixes, by a model. A price showed 10 three times, and only the second 10 was a revoked agent's.

**Cause.** Sessions and MCP kept the first and the last of a run, as if equal values were one write's.

**Fix.** Every read stays. So that polling does not bring N2047 back, an MCP read bundles its task's older reads when the task is half full.

**Test.** `NoReadIsLostTest.aWrongReadStaysCitedThoughItsValueComesAgain`, and `McpCitingTest.pollingALargeRowLosesNoRead`.

**Cost.** Polling leads to bundles, and counts towards a session's 32 MiB.

A second check found that, in an outage, every later read of such a task waited for its bundle. A failed try is now followed by 20 s of rest. A bundle is made in the service that was read, so a write may need that service.
