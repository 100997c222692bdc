# `run` dropped a replaced input

- **Found by:** Outside checks of history and of the rulings, by models.
- **How it showed:** The decision showed 451, and 45100 was charged.
- **Cause:** `run` was a replacement with no input, and overwrote the last.
- **Fix:** Code and input are separate parts. See [the log of rulings](../log-of-rulings.md).
- **Test:** `OrdersAddUpTest.runKeepsTheAmendedInput_andALaterAmendmentKeepsTheCode`.
