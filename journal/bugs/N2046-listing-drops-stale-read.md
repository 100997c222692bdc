# N2046: `decisions_list` drops a stale answer or bundle

**Found** by an outside check of the clients' fixes, by a model. A credit, a listing and a credit in one turn saved the repaired price, unlisted.

**Cause.** The listing is the way out for reads that cannot be made again, and does not show that the agent has seen the refusal.

**Fix.** For queries and bundles, the listing must repeat a code from the refusal. A write's answer still goes with any listing, since agents that can read no row rely on that.

**Test.** `McpCitingTest.aReadBehindHundredsOfOthersIsStillCited`, and `McpCitingTest.listingDecisionsDoesNotDropAStaleAnswer`, expected to fail.
