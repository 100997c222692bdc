# N2324: A stop let an accepted relapse pay, and could lose a kept one

Found on real nodes in an outside check of the fix for [K203](K203-a-revoked-value-returns.md), by a model. None was released.

| How it showed | Cause | Fix |
|---|---|---|
| A repair was stopped just after its relapses were accepted, and their payments left. Another order called for the same values | The follow-up went on, and its claims were not those of the stopped repair | A stop discards a follow-up that has published nothing. Otherwise its claims need a new approval |
| Held results that were kept went back to the revoked price after two stops, or to nothing after a reinstatement | The search for the last revision passed over kept ones, and came to a stopped repair's | A keep of held results holds whenever its values come back, whatever came in between |
| Two waiting repairs were stopped, and a relapse was published that nobody had accepted | Each take-back left out only its own repair's revisions | It also leaves out those that were taken back while its repair waited |

**Tests.** `RelapseTakeBackTest.aStopTakesAnAcceptanceBack`, `twoRepairsThatAreBothStoppedAcceptNothing` and `aKeepOfHeldResultsOutlastsAnOrderThatIsTakenBack`, which were seen to fail.
