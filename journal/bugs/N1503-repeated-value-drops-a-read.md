# N1503: A wrong read was forgotten when its value came again

**Found** by an outside check of the clients, by a model. Of the reads 10, 50, 10, 70, 10, the wrong one in the middle was not cited.

**Cause.** `ReadSets` and `ReadLog` kept the first and the latest of equal reads.

**Fix.** Both keep every read.

**Test.** `ReadSetsTest` and `ReadLogTest`. Each had a case that demanded the old rule, and now demands all reads.

**Cost.** That broke polling over MCP, which [N2047](N2047-mcp-polling-is-stale.md) mended.
