# N2652: A new coordinator showed a repair as done while its effects awaited an approval

- **Found by.** The simulator, with seed 707861321120 on 1456d4d5.
- **How it showed.** `LimitsHold`. After a change of leader, a repair went from `needs-approval` to done and settled, and back when a partition reported. If that partition was down, the wrong state lasted as long. Nothing left unapproved.
- **Cause.** The new leader saw no claim in its stored reports, and took the wait for over.
- **Fix.** `Accounts` ends the wait only if the approval covers it, the repair is withheld, or each partition has reported to this leader.
- **Test.** `PermitsTest.aNewCoordinatorStillShowsThatAnAbsentPartitionAwaitsAnApproval`, which saw `done` without the fix.
- **Wrong guess.** The check's own message, of two compensations past a limit of 0, was misleading. It had taken the lapsed limit for the approved one while the state was wrong.
- **Cost.** If a later repair makes the claims moot while a partition has yet to report to this leader, the repair shows `needs-approval` until that one reports or the repair is applied.
