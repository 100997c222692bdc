# N1515: A bundle ignores `independent`

**Found** by an outside check of the clients, by a model. After 61 MCP reads, an edit of an independent field awaits a decision.

**Cause.** A write cites only the bundle's answer, which does not say which fields are behind it.

**Fix.** Beside each bundle, MCP makes one without the fields that a declared field is independent of. A `set` cites the narrowest one that lacks nothing on which it depends.

**Test.** `McpCitingTest.anIndependentFieldIsNotAskedAbout_alsoBehindABundle`. Its `set` was an expected failure.

**Cost.** One more action for each bundle and declared field, where the task has read such fields.

**Still open.** What a handler or an `upsert` writes is known only once it has run, so those cite the whole bundle. So do sessions and the command line, past 256 reads. A person is then asked needlessly, and nothing is missed. The test's `upsert` is expected to fail.
