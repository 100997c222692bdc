# A restored line counted a newer column as 0

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** An agent deleted a line, and a migration then added a column that the sum took in. After the repair the total was 100 and not 800, and `+explained`.

**Cause.** A replay read a cell that no baseline had filled as 0.

**Fix.** Such a cell is unknown, so the sum has no result and a person is asked. See [unknown sums](../unknown-sums.md).

**Test.** `UnknownSumsTest.aSumOfARowThatWasDeletedBeforeItHadAColumn`.
