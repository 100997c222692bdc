# The upgrade check had no recorded pass

- **Found by.** A model, reading the journal.
- **How it showed.** `lab/upgrade/run` was wrong from c61fad5d, with 2,166 `wrong_cells` and 9,450 `wrong_records`, and could not run from 0.3.0 at all.
- **Cause.** Both were faults of the check. It ran the nodes on this checkout's jar, so no node had the jar that had written the history, and each replay rightly asked `handler-missing`. And today's clients do not speak 0.3.0's API.
- **Fix.** The nodes keep the earlier jar, as the upgrade's steps say. From 0.3.0, that release's own commands leave a plan and a half-published repair, and the load begins after the upgrade. So no write under load crosses that upgrade. `StoredDataTest` has those that 0.3.0 left in a crash.
- **Runs.** Each on a machine that was busy with other work, with 1.2 million actions of history.

| From | Seed | At the kill | Checked actions | Result |
|---|---|---|---|---|
| c61fad5d | 1492516122 | 1 planned, 1 drafting, 3 compensating | 1,275,438 | Wrong, with the wrong jar |
| c61fad5d | 764129685 | 1 planned, 2 drafting, 13 compensating | 1,304,460 | Right |
| 54952cf | 187022027 | A plan, and 6,954 of 12,640 actions published | 1,345,744 | Right |
