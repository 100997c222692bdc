# Reinstating an agent let its old answer overrule the operator's

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** Charges that the operator had kept became 999999 and 0.
- **Cause:** The revoked answer came back in force, and a later keep does not end an edit or an undo.
- **Fix:** A new answer ends the revoked ones for good.
- **Test:** `RevokedDecidersTest.andALaterAnswerStandsWhenItIsReinstated`.
