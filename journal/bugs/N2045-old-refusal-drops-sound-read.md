# N2045: An old refusal dropped a sound read

**Found** by an outside check of the clients' fixes, by a model. A bill that rested on two reads of a row was never listed.

**Cause.** A refusal marks all reads, since it names none, and the marks never went.

**Fix.** The node asks each receipt's source, and the refusal lists the stale ones. Only those are marked. A first fix only took the marks off after a saved write.

A stale bundle had the same fault, since its sound reads went with it. The refusal now brings a receipt for the bundle as repaired, which sessions and MCP cite in its place. And a session dropped an earlier stale value at any read. It now takes a read of that row.

**Tests.** `NoReadIsLostTest` has one set of cases for Java, Python, MCP and the command line. For bundles, `CitationsTest`, `ClientTest.aSessionCitesEachOfManyValuesThatItHasReadOfOneRow` and `McpCitingTest.aReadBehindHundredsOfOthersIsStillCited`.

**Cost.** A refusal waits up to 2 s for a source that is down. If the repair is taken back, a write that cited the renewed bundle is asked about needlessly. `ClientTest` had expected no question there.

A second check found that any read still dropped a session's earlier answer to a query. That now takes the same query. An earlier answer to a write goes at the first read after that write has been refused. A session whose latest answer to a write is stale must begin anew, as in 0.5.0.
