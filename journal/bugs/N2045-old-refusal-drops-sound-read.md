# N2045: An old refusal dropped a sound read

**Found** by an outside check of the clients' fixes, by a model. A bill that rested on two reads of a row was never listed.

**Cause.** A refusal marks all reads, since it names none, and the marks never went.

**Fix.** A saved write without an answer takes them off. One with an answer cannot be told from a query, which checks no reads. The whole fix is a refusal that names its stale receipts, as over MCP.

**Test.** `ReadLogTest.afterARefusalAReadGoesOnlyOnceItIsMadeAgain`. The sessions have none.
