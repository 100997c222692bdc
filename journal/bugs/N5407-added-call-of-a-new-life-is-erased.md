# N5407: A call that a repair added to a request of a key's new life was erased

- **Found by** an outside check of the fixes to erasure, by a model.
- **How it showed.** Billing's clock was 20 s ahead, or billing was down for the order. A repair added a call to her new order, and its bill never appeared.
- **Cause.** An added call lay right after its caller, and that position can be before the receiver's erasure.
- **Fix.** The call is placed behind the last erasure that came before its request, and behind that one's pieces (`AddedPlaces`). If the erasure has yet to run, the call waits for it as it does for its lane, and a seal lets that erasure in.
  A call that already has a place keeps it, since every later repair must find it there. A scout knows of no erasures, so its guess for such a call is dropped.
- **The checks.** History does not have an order's stamp, so the oracle takes from the record which of the two places a call has. `LaterWritesStand` judges that from the logs, and no longer excuses calls that only a replay has.
- **Test.** `LateAfterErasureTest.aCallThatARepairAddsToHerNewRequestStands_thoughItsReceiversClockIsAhead` and `soDoesOneWhoseReceiverWasDown_andALaterRepairFindsItAgain`.
