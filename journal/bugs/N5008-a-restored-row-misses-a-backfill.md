# A restored row that had missed a backfill was not asked about

**Found by** an outside check of the core, by a model.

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

**A backfill that is under way** had not filled all of those 16, and raised no question. So a row is also asked about if one of those, or of the four rows after it, lacked the field and has got it since the delete (`Backfills`).
Those are the rows that a backfill by keys meets first, and next to it. The everyday use of an optional field causes a needless question only if it has just met one of those 20 rows.

**Left.** A backfill that has chosen the row, and none of those 20, looks like no backfill. `alsoIfItHasLeftTheNextRowsOutToo` shows it, and is expected to fail.

**Cost.** For each such row a scan of four rows. For each job a scan of 16, and a look into the index for each sampled value.

**Tests.** `RestoredRowDecisionTest`. `soIsOneThatABackfillHasPassed_thoughThatIsNotFinished` was an expected failure.
