# N2225: Payments that waited after `done` alerted nobody

- **Found by.** An outside check of approvals and money, by a model.
- **How it showed.** No webhook came, and the backlogs had no wait.
- **Cause.** Both looked only at repairs that had never been done.
- **Fix.** The backlogs have the wait, and webhooks watch whatever waits there.
- **Test.** `LateApprovalsTest.aLimitThatComesAfterTheEndHolds_andTheWaitIsReported`, `EventFinderTest.aRepairThatWaitsAfterItsEndIsToldOf`.
- **The listings.** What a changed call, a posting or a first result sends was in the total, but in no listing, since no repair has changed its action. `CausedEffects` lists those as `pending` while they wait (`PermitsTest.whatWaitsForARaisedLimitIsListed`). Giving them a status for good would have changed their keys.
