# `{"as": "rules"}` closed a decision and changed nothing

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** The total of an order of 501 lines stayed at 50,300 after that answer, which exited 0.

**Cause.** The rule had no result there, and the unchanged question passed for the one that had been answered.

**Fix.** The answer is refused if any of the transaction's rules has no result. If one turns out to have none in the replay, the decision stays open. See [unknown sums](../unknown-sums.md).

**Test.** `UnknownSumsTest.aLongSumThatTheAgentWroteToo`.
