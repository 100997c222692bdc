# N2046: `decisions_list` drops a stale answer or bundle

**Found** by an outside check of the clients' fixes, by a model. A credit, a listing and a credit in one turn saved the repaired price, unlisted.

**Cause.** The listing is the way out for reads that cannot be made again, and does not show that the agent has seen the refusal.

**Fix.** The listing must repeat a code from the refusal, and itself names the wrong answers. Demanding the code for every answer brought N1511 back: programs that follow 0.5.0's manual never wrote again. So a write's answer also goes after a second refusal and listing, or after the first for an agent that can read no row. An agent can ignore all that, just as it can ignore a row that it reads again.

**Tests.** In `McpCitingTest`: `listingDecisionsDoesNotDropAStaleAnswer`, `aReadBehindHundredsOfOthersIsStillCited` and `anAnswerIsCitedToo_andAnAgentThatCannotReadGoesOnAfterListingItsDecisions`.
