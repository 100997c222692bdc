# While one erasure waited for a database, another erased key lost its new invoice

- **Found by:** A second outside check of attached databases, by a model.
- **How it showed:** Ann's erasure waited for a row lock. Bob was erased in billing, and then bought again. He was charged, but had no invoice, and so got no refund.
- **Cause:** The fix of [N5311](N5311-waiting-bill-outlives-erasure.md) dated each reported transaction before the first order that waited, and so before all later orders too.
- **Fix:** That fix was taken back. One number cannot be before one order and after a later one, so the next fix lists the orders.
- **Test:** `ErasureWithRulesTest.aKeyIsUsedAgainWhileAnothersErasureWaitsForTheDatabase`.
