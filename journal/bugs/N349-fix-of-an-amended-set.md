# A fix by hand of an amended set counted twice

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A stocktake sets 10 for 100, and a clerk adds 90. Amending the stocktake left 190, and nobody was asked.
- **Cause:** A set was a [debt](K8-hand-fix-counts-twice.md) only if it was cancelled.
- **Fix:** So is the difference when a set or a new row gets a smaller count, and any difference that a person's amendment makes to a set or an add.
- **Test:** `FixByHandTest.soIsOneOfAStocktakeThatIsAmended` and `andOneOfAnAddThatIsAmendedUpwards`.
- **Without the fix:** Each test finds no question without its own part of the fix.
