# An undo gave a row back to an erased customer, if the agent had moved it twice

- **Found by:** An outside check of the fixes of erasure, by a model.
- **How it showed:** Her order went to Bob, and then to Cat. After her erasure and the revocation it was hers, unasked.
- **Cause:** The fix of [N6510](N6510-erasure-refuses-an-undo.md) assigned the column only if it still had the first move's value.
- **Fix:** It assigns whatever the column has.
- **Open:** The same for a row that was deleted after the move. `ErasureReachTest.soDoesOneThatWasThenDeleted` is an expected failure.
- **Test:** The last case of `ErasureReachTest.aRowThatWasTakenFromHerStaysAway_andIsAskedAbout`.
