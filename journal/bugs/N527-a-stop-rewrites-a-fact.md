# A stop rewrote a fact, unasked

- **Found by:** An outside check of the fixes, by a model, as one unexplained difference between twin clusters.
- **How it showed:** A fact of 33 became 15 when a revocation was stopped. The twin kept 33, and asked.
- **Cause:** A later repair had happened to bring the fact's own values back, so its revision counted as a run. The stop reworked that run on other values. In a second form, the later repair offered what a stopped amendment had given, and that run was taken over as it was.
- **Fix:** A recorded fact is reworked on other values only for a repair that gave it an input. Any other run of it is passed over. The past is reworked before the replay whenever an order to run the action ends.
- **The same mistake elsewhere:** A later repair's run on the code of a `run` decision outlived that decision's revocation. And a run that could not be made again, for want of its code, was kept with the values that were taken back.
- **Test:** `TakenBackOrdersTest.aFactThatALaterRepairOnlyFoundUnchangedIsNotRunOnOtherValues`, and the two after it. The oracle's `FallbackAudit` now refuses such a run of a fact.
