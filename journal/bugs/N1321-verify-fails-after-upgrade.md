# N1321: after an upgrade, an old stop made verify fail right repairs

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** FAILS, for a new and unrelated repair.
- **Cause:** A take-back of 0.4.0 revised actions to no effect. One of 0.3.0 ended an amendment with an order to run, which the oracle took for an addition.
- **Fix:** The oracle reads both as those releases meant them.
- **Test:** `RepairVerifierTest.aTakeBackOfRelease4IsNoError` and `norIsOneOfRelease3`.
