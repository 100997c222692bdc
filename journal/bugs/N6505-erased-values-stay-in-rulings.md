# An erased row's derived values stayed in the database

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** A dump had her address in `unpick.rulings`, also from a repair after the erasure.
- **Cause:** The erasure stripped only the journal, and an undo stored all values of its step.
- **Fix:** Both keep only the values of rows that the stripped commit still has.
- **Test:** `ErasedSourcesTest.whatARepairDerivesForHerRowIsNotKept`.
