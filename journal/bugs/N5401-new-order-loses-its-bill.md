# N5401: A partition that had missed an erasure lost its new calls

- **Found by** an outside check of the fixes to erasure, by a model.
- **How it showed.** The shop was down while Ann was erased in billing, and returned while the coordinator was away. Her ten new orders got no bill.
- **Cause.** The fix for [N4301](N4301-late-result-deletes-new-rows.md) took every request of a partition that had not heard of an order to be earlier.
- **Fix.** A partition that is out of touch adds its clock value to the era. See [eras](../erasure-eras.md#a-partition-that-is-out-of-touch).
- **Test.** `LateAfterErasureTest.aCallerThatWasAwayForTheOrderDoesNotLoseHerNewCalls`.
