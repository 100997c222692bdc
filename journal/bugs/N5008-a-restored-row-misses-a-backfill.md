# A restored row that had missed a backfill was not asked about

**Found by** an outside check of the core, by a model. **Fixed, but for a backfill that is under way.**

**How it showed.** Ann came back without the region that all others had been given, and with no `row-incomplete` decision. That happened in two ways.

| The delete | Cause | State |
|---|---|---|
| came before the field, and an amendment undid it | An order about the action itself suppressed the question, in the engine and the oracle | Fixed: the exception is gone |
| came after the field's release, and before its backfill | Only a delete that was older than the field was asked about | Fixed: see below |

**The second.** Nothing on record tells a backfill from the everyday use of an optional field. So a restored row that lacks a later field is compared with the first 16 rows of its table in that partition. It is asked about if none of them lacks that field, also if there are none.

| Rejected | Why |
|---|---|
| Ask whenever a restored row lacks a later field | That is most rows of any table that has ever gained an optional one |
| Note when a later field was last filled in | It adds to every write, and still asks about an optional one |
| Compare with the whole table | A pass over it for each repair. One row that lacks the field would hide the backfill |

**Left.** A backfill that has passed the row's key, but not yet filled all of those 16, raises no question. Nor does one that had left any of them out.

**Cost.** One scan of 16 rows for each job that restores such a row.

**Tests.** `RestoredRowDecisionTest`. `soIsOneThatABackfillHasPassed_thoughThatIsNotFinished` is expected to fail.
