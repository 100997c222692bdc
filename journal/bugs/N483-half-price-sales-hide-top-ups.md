# At half price, undercharged sales used up each other's debts

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** Three sales of 5 should have been 10, and each was topped up by 5. Only one top-up was asked about.
- **Cause:** Each sale had added just what the one before it now owes, and paid that debt, though its own replay adds another amount.
- **Fix:** Only an action that still adds the amount uses up a debt, so a pairing is worked out again when its draft changes. An add that has grown itself is not asked about.
- **Test:** `FixByHandTest.salesAtHalfPriceDoNotUseUpEachOthersDebts`.
