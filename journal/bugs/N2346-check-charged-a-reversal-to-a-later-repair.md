# N2346: The simulator charged a repair too much

- **Found by.** The simulator, with seed 136 of `--payments`.
- **How it showed.** `MovesArePermitted` said that EUR 370 had moved on an approval of 330. By the provider's log it was 325.
- **Cause.** Three fees went from EUR 15 to 60, while a later repair's move had yet to begin. The check gave their reversals to that one, and so charged 60 for each, and not 45. The engine was right.
- **Fix.** Only an earlier move can have paid for a reversal.
- **Test.** `SimulationTest`, which has that seed.
