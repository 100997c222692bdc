# A revoked agent's waiting bills were charged first

- **Found by:** An outside check of rules, by a model.
- **How it showed:** 20 bills that had waited for the adapter were charged after the revocation, and refunded once the plan was applied.
- **Cause:** No plan is drafted until they are recorded, and their calls ran as fresh ones.
- **Fix:** They run as late calls, whose outside effects wait for the drafts. That showed a second fault: a partition that the plan did not touch never heard that drafting had passed, since the coordinator answers each clock value once and an idle clock stands still. `EffectGate` now moves it.
- **Test:** `SendsTest.billsThatWaitInTheDatabaseAreNotChargedBeforeAPlanThatChangesThem`, which met both.
