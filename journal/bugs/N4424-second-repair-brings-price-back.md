# A second repair put the revoked price back for a moment

- **Found by:** An outside check of rules, by a model.
- **How it showed:** A line went from 110 to 100 by way of 310. With a check of `pence <= 250` the step was refused.
- **Cause:** Changed values left as a void and then a new effect, and the void went back to what the transaction wrote.
- **Fix:** The outbox sends the adapter the new values in place of the old, as an adjustment. Putting them into the void was rejected: if they then ceased to be wanted, the outbox would not know that the database held them.
- **Test:** `RuleTrapsTest.aSecondRepairGoesStraightFromTheFirstOnesValuesToItsOwn`.
