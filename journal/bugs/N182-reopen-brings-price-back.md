# Reopening an amendment charged a revoked agent's price again

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** The card heard 999, 10 and 999.
- **Cause:** The first version of the log of rulings voided every run after the amendment, also that of a standing revocation.
- **Fix:** Those later runs count. See [the log of rulings](../log-of-rulings.md).
- **Test:** `TakenBackOrdersTest.reopeningAnAmendmentBringsNoRevokedPriceBack`.
- **Also:** The action then keeps a run that has the amended member in it, until its question is answered.
