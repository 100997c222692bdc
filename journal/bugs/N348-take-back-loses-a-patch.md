# Reopening an amendment lost a patch that had been applied meanwhile

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** The action went back to a run of the faulty code.
- **Cause:** A patch reaches only an action's last run, and the take-back went behind that.
- **Fix:** Under a patch, the run that a take-back falls back on is made again with the mended code. The oracle now demands that of every kept run.
- **Test:** `TakenBackOrdersTest.aPatchOutlastsTheReopeningOfAnAmendment`.
