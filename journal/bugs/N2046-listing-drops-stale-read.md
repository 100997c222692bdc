# N2046: `decisions_list` drops a stale answer or bundle

**Found** by an outside check of the clients' fixes, by a model. A credit, a listing and a credit in one turn saved the repaired price, unlisted.

**Cause.** The listing is the way out for reads that cannot be made again, and does not show that the agent has seen the refusal.

**Fix.** None was tried. The refusal could give a code that the listing must repeat.

**Test.** `McpCitingTest.listingDecisionsDoesNotDropAStaleAnswer`, expected to fail.
