# A stop kept what the stopped repair had let succeed

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** Stock fell below its guard, and the withheld shipment went out.
- **Cause:** The take-back raised a doubt, which kept the stopped repair's run.
- **Fix:** The runs of a repair that is taken back are void. See [the log of rulings](../log-of-rulings.md).
- **Test:** `StoppedOrdersTest.aCallThatItLetSucceedIsRejectedAgain` and `aKeepThatItOverruledHoldsAgain`.
