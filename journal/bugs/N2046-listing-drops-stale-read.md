# N2046: `decisions_list` drops a stale answer or bundle

**Found** by an outside check of the clients' fixes, by a model. A credit, a listing and a credit in one turn saved the repaired price, unlisted.

**Cause.** The listing is the way out for reads that cannot be made again, and does not show that the agent has seen the refusal.

**Fix.** The listing must repeat a code from the refusal. An agent that can read no row was promised that a plain listing lets it go on. For it, the listing's own result names the wrong answers, as a row's second read shows the right value.

**Tests.** In `McpCitingTest`: `listingDecisionsDoesNotDropAStaleAnswer`, `aReadBehindHundredsOfOthersIsStillCited` and `anAnswerIsCitedToo_andAnAgentThatCannotReadGoesOnAfterListingItsDecisions`.
