# N2324: A stop let an accepted relapse pay, and could lose a kept one

Found on real nodes in an outside check of the fix for [K203](K203-a-revoked-value-returns.md), by a model. Neither was released.

| How it showed | Cause | Fix |
|---|---|---|
| A repair was stopped just after its relapses were accepted, and their payments left. Another order called for the same values | The follow-up went on, and its claims were not those of the stopped repair | A stop discards a follow-up that has published nothing. Otherwise its claims need a new approval |
| Held results that were kept went back to the revoked price after two stops, or to nothing after a reinstatement | The search for the last revision passed over kept ones, and came to a stopped repair's | A keep of held results holds whenever its values come back, whatever came in between |

**Tests.** `RelapseTest.aStopTakesAnAcceptanceBack` and `aKeepOfHeldResultsOutlastsAnOrderThatIsTakenBack`, which were seen to fail.
