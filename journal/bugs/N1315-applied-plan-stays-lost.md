# N1315: a revocation that was applied again stayed listed as lost

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** `restore release` was refused after the surviving plan had been applied.
- **Cause:** Only a repair after the last one at the cut counted, and that was this very plan.
- **Fix:** Any revocation in force that covers the lost one counts, if it has not been ended.
- **Test:** `RestoredOrdersTest.aPlanThatSurvivedCountsOnceItIsAppliedAgain`, in the test kit.
