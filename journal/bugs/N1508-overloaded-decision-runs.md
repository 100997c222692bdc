# N1508: A decision that was refused as overloaded was carried out

**Found** by an outside check of the clients, by a model. A throttled agent got 429, and its write was undone.

**Cause.** `Request.isOrder` saw only the `Vouch` before the order, so `FairQueue` parted the two, and refused one.

**Fix.** It looks past the `Vouch`. Orders are never parted.

**Test.** `FairQueueTest.aThrottledPrincipalsOrderIsNotPartedFromItsCheck`.
