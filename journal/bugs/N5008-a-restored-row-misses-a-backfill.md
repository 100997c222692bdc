# A restored row that had missed a backfill was not asked about

**Found by** an outside check of the core, by a model. **Half fixed.**

**How it showed.** Ann came back without the region that all others had been given, and with no `row-incomplete` decision. That happened in two ways.

| The delete | Cause | State |
|---|---|---|
| came before the field, and an amendment undid it | An order about the action itself suppressed the question, in the engine and the oracle | Fixed: the exception is gone |
| came after the field's release, and before its backfill | Only a delete that is older than the field is asked about | Open |

**Why the second stays.** Nothing on record tells a backfill from the everyday use of an optional field. To ask whenever a restored row lacks a later field, or whenever somebody has set that field meanwhile, would ask about most rows of any table that has ever gained one.
Two ways are left, and neither has been built. A repair could pass over the table, and ask if no other row lacks the field. Or each partition could note when a later field was last filled in, which adds to every write and still asks about an optional one.

**Tests.** `RestoredRowDecisionTest.aDeleteThatAnAmendmentUndoesIsAskedAboutToo` was seen to fail, and `soIsOneBetweenTheFieldsReleaseAndItsBackfill` is expected to.
