# N1502: Any MCP read dropped a stale one

**Found** by an outside check of the clients, by a model. A write of the repaired price was saved after a read of another row.

**Cause.** `DropStale` dropped all marked reads.

**Fix.** A read has a source, and goes only when that is read again with at least its cells. `decisions_list` is the way out for those that are no readable row. That also mends N1511, whose agent had no table to read.

**Test.** `McpCitingTest.aStaleReadIsNamedAndStopsWritesUntilItIsMadeAgain_andTheSoundOnesStayCited`.

**Not done.** Neither step proves that the agent saw the refusal, which is what remains of K113. A mark that the refusal gives and the next write repeats would.
