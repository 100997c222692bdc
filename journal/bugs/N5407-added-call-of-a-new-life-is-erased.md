# N5407: A call that a repair adds to a request of a key's new life is erased

- **Found by** an outside check of the fixes to erasure, by a model.
- **How it showed.** Billing's clock was 20 s ahead, or billing was down for the order. A repair added a call to her new order, and its bill never appeared.
- **Cause.** An added call lies right after its caller, and that position can be before the receiver's erasure.
- **Fix.** **None yet.** The call would have to be placed after the erasure, as it is after its lane's last call. Scouts, the oracle and calls that move all compute that place too.
- **Test.** `LateAfterErasureTest.aCallThatARepairAddsToHerNewRequestStands_thoughItsReceiversClockIsAhead`, which is expected to fail.
