# A reinstatement after a bounced refund charged the customer twice

**Found by** an outside check of the clients and connectors, by a model.

**How it showed.** After `failed` and `leave`, a reinstatement sent the 99 that the receiver still held.

**Cause.** What a failed compensation leaves is an entry of its own, which later repairs did not look at.

**Fix.** A repair that changes an effect reopens its `Offshoots`. A payment or booking then pairs like any twin, and is otherwise asked about again. For a correction, the effect takes over what its recipient still believes.

**Test.** `PeoplesWordsTest.aChargeWhoseRefundBouncedIsNotMadeAgainWhenItComesBack`, and the test after it. The same blind spot for what netting had set aside is held by `whatWasSetAsideAndLeftIsNotSentAgainWhenItComesBack`.
