# N5209: A restored partition erased what new calls had written

- **Found by** an outside check of the operator's tools, by a model, on 0.7.0.
- **How it showed.** Billing had 100 erasures to take again. The shop served first, and her ten new orders got 200. Seven or all of their bills were deleted.
- **Cause.** Only clients waited for the orders. Calls ran, and the erasure came after them.
- **Fix.** After a loss, a call waits while its era is later than its receiver's. See [eras](../erasure-eras.md).
- **Test.** `LateAfterErasureTest.aNewCallWaitsForTheErasureThatItsReceiverHasMissed`.
