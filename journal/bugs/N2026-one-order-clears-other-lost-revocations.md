# N2026: one order cleared a principal's other lost revocations

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** After the first of two printed commands, `restore release` passed.
- **Cause:** For a revocation that was not applied, any later order counted.
- **Fix:** Only one that covers its range and filter does.
- **Test:** `RestoredOrdersTest.oneOrderDoesNotPassForAnotherThatWasLost`, in the test kit.
