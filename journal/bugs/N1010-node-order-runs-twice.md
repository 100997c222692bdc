# N1010: An old order about nodes ran again when a paused node woke

- **Found by.** An outside check of clients' records, by a model.
- **How it showed.** A `node remove` undid a later `undrain`, and a `deploy` undid a rollback.
- **Cause.** These orders ignored their idempotency keys.
- **Fix.** The topology keeps the answers to the last 1,000 of them, refusals too, in the same version as their effects (`KeyedOrder`).
- **Test.** `NodeOrdersTest.aLateCopyOfAnOrderUndoesNoLaterOne_andOneThatWasRefusedStaysSo`.
