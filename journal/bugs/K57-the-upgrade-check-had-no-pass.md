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
| 54952cf | 1302411906 | A plan, and 1,892 of 7,977 actions published | 1,295,713 | Right |
| c61fad5d | 739121273 | 1 planned, 5 compensating | 1,301,165 | Wrong: 4 `wrong_records`, and nothing else |
| c61fad5d | 1648422240 | 1 planned, 3 drafting, 6 compensating | | No result: the restart outlasted the minute of load |
| c61fad5d | 180422296 | 1 planned, 15 compensating | 1,356,072 | Wrong: 32 `wrong_records`, and nothing else. Two minutes of load |

The first three rows are of an earlier state of this release. The next two are of 42e32703, and those after them of 97a65c3d.

- **Seed 739121273.** Its four errors are two actions. The earlier release had asked whether each was a fix by hand, and had dropped the question when its next repair brought the counter back to what the action had found.
  The logbook has that repair published before the kill. This is [K9](K9-hand-fix-question-vanishes.md), and the check sees it because it replays one earlier repair by today's rules.
  No value was wrong. The check was left as it is, so a run from c61fad5d can end so again. An upgrade does not ask such a question again.
- **Seed 180422296 is not fully explained.** The check printed 12 of its errors. Nine are the same dropped question, of a repair that was published before the kill.
  Three are one result action, which the earlier release had amended and a repair of this release withdrew. That voided the amendment's run, and the oracle says "it voids a run from before what is taken back".
  The engine ends an earlier release's whole verdict when an answer changes, and the oracle probably does not know that. That was not tested, and the other 20 errors were not seen.
- **Since 0.5.0** the check lists every error, and judges the earlier release's repairs by their values only. [Checks without excuses](../checks-without-excuses.md) has what it then found.
