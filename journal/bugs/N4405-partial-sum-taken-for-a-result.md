# A sum of the rows shown was taken for the right one

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** A nightly job totalled 400 older orders. After `{"as": "rules"}`, 200 totals and cards were at 100 and not 400.

**Cause.** Rows past a limit were dropped from what the witnesses showed, and nothing said so.

**Fix.** An entry says whether it may lack rows. Such a sum has no result. See [unknown sums](../unknown-sums.md).

**Test.** `UnknownSumsTest.aSumOfOldRowsThatWereNotAllShown` and `aSumWhoseWitnessFailed`.
