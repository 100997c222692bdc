# A stopped patch came back with the next

- **Found by:** An outside check of the rulings, by a model.
- **How it showed:** After a patch from 1 to 2 was stopped, a patch from 2 to 3 replayed the actions of version 1.
- **Cause:** Patches were chained through ended ones, in the engine and in the oracle.
- **Fix:** Only a patch in force gives an action a version.
- **Test:** `OrdersAddUpTest.aStoppedPatchIsNoStepToTheNext`.
