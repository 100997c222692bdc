# N6007: An upgrade reordered a set that was steady

- **Found by** an outside check of the last fixes, by a model. [N5504's fix](N5504-a-set-of-currencies-has-no-steady-order.md) had caused it.
- **How it showed.** A set's items hashed by a text alone, and also had a `Currency`. After the upgrade their handler no longer reproduced its record, and kept a revoked price under `now-throws`.
- **Cause.** `SetOrder` went by all of a class's fields.
- **Fix.** It goes by those that a hand-written `hashCode` reads (`HashedFields`).
- **Rejected.** Trusting every hand-written hash. One that uses an enum would bring N5002 back, which is silent.
- **Left.** A hash of an enum's name counts as using the enum, so an earlier release's action that rests on that order is asked about.
- **Test.** `SetOrderTest.aHandWrittenHashCountsOnlyTheMembersThatItUses`.
