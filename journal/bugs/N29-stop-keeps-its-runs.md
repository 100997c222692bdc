# A stop kept what the stopped repair had let succeed

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** Stock fell below its guard, and the withheld shipment went out.
- **Cause:** The take-back raised a doubt, which kept the stopped repair's run.
- **Fix:** The runs of a repair that is taken back are void. See [the log of rulings](../log-of-rulings.md).
- **Test:** `StoppedOrdersTest.aCallThatItLetSucceedIsRejectedAgain` and `aKeepThatItOverruledHoldsAgain`.
- **Also:** The first fix left the stopped repair's values in a run that a later repair had made, if there were two later repairs. Voiding all of those charged a revoked price again. Such a run is now made again without them (`TakenBackOrdersTest.aStoppedAmendmentIsNotInTheResultsThatAQuestionKeeps`). That costs one more execution, and a second run in the revision. A take-back also lists an action that stays cancelled, if its last run changes.
