# After a restore, a repeated order to erase took the key's new rows

**Fixed.** Found by reading the trace of seed 9400055 of `lab simulate`, by a model.

**How it showed.** Ann is erased, and the cluster is restored to before that. The restore saves the order, and carries it out again. Ann then buys again. A client that never got its answer repeats the order under its idempotency key, and her new rows are deleted.

**Cause.** `OrdersAfterCut.saveErasures` saved the order without its first answer, so the repeat was a new order with a later stamp.

**Fix.** The order's idempotency keys are saved in the same batch. That is not done for an order that 0.7.0 took, whose keys are in another table.

**Test.** `RepeatedErasureTest.norAfterARestoreToBeforeTheOrder` failed without the fix. It was not run on real nodes.
