# One night of rules differed from its second database

**No fault of the product's: the check gave a decision the wrong answer.** **Found by** a rerun of an outside check of rules, by a model.

**How it showed.** The check runs a shop's night under faults, keeps every decision, and compares the result with a database that got only the work that stands.
With seed 3 it once ended with three kinds of difference, though it had settled and verified. Only its last line was kept. It came again in the second of four more nights.

**Cause.** A writer drew the quantity that a revoked agent had just given the same line, and worked the gross out again, to the same value.
That is [an update with two readings](../../docs/reference/rules.md#derive), as it is in 0.7.0, so it awaited a decision as `+unexplained:shop.lines.gross`. The check answered `keep`, which leaves the value.
Its judge runs the statement again, which is the answer `{"as": "rules"}`. The difference shows only if no later write covers that line, or if it is billed meanwhile. The first guess, that the day's stricter rules had caused it, was wrong.

With quantities of only 1 or 2, which makes it common:

| The answer to that group | Nights |
|---|---|
| `keep` | One of two had three kinds of difference: a line, its order and its customer |
| `{"as": "rules"}` | All three were right. Two of them had that decision |

**The difference in the check.** Its `keep_all` should answer that group with `decision replace --input '{"as": "rules"}'`.

**Not built.** A statement that works the value out could count as the job, and save the question. But bulk saves of whole rows are expressions too, such as `CASE id WHEN` or `FROM (VALUES ...)`.

**Test.** `UnchangedSavesTest.oneThatIsWorkedOutFromARepeatedQuantityIsAskedAbout`.
