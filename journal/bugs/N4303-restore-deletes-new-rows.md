# N4303: After a restore, a request deleted an erased key's new rows

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** A clerk set a note under an idempotency key with no date, and got 200. The customer's new row was gone.
- **Cause.** Any request that may have run in the lost history had its key erased again.
- **Fix.** A request that is acknowledged stays. One that may repeat a lost request from before the erasure is refused, since running it could bring her back. A key that is dated after the order, or no key, passes. See [eras](../erasure-eras.md).
- **Test.** `LateAfterErasureTest.afterARestoreARequestThatMayBeOldIsRefused_andHerNewRowsStay`.
