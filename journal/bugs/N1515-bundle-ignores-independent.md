# N1515: A bundle ignores `independent`

**Found** by an outside check of the clients, by a model. After 61 MCP reads, an edit of an independent field awaits a decision.

**Cause.** A write cites only the bundle's answer, which does not say which fields are behind it.

**Fix.** None was tried. A bundle's receipt and its citation would have to name those fields, also for a replay that writes others. Until then a person is asked needlessly, and nothing is missed.

**Test.** `McpCitingTest.anIndependentFieldIsNotAskedAbout_alsoBehindABundle`, expected to fail.
