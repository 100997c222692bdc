# N1511: An MCP agent with no table could not get out of `stale-receipt`

**Found** by an outside check of the clients, by a model. It was told to read again, with no tool that reads.

**Cause.** The way out went by the token's scope.

**Fix.** It goes by the stale read: see [N1502](N1502-any-read-drops-a-stale-one.md).

**Test.** `McpCitingTest.aReadBehindHundredsOfOthersIsStillCited` takes that way with a scope that reads.
