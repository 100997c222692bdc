# N2521: A late draft stays sealed through an outage

**Open.** Found by reading the fix of [N2032](N2032-live-work-and-a-third-value.md), by a model. It repeats in the test kit, and was not tried on real nodes.

**How it shows.** A call waits for a look-up past the repair's commit point, and a replay adds a payment behind it. A service that has read the balance, and can pay into it, then goes down.
Once the call has run, the payment is drafted. Each write that reads that balance is `under-repair` until the service is back, though the manual says that a held cell is open. No value is wrong.

**Cause.** The final seal is never lifted, on the grounds that every key can then switch by itself. A late draft cannot: the frontier waits for the absent reader to take its notice.

**The attempt.** `LiveGuard.meetsSeal` let actions through a final seal once an outage had been cleared. The write was saved. But it joined a repair that has no second commit point,
so after the outage the balance showed 5 on its way from 0 to 10. That is N2032 again, and worse than the wait.

A fix has to take the commit point back and reach it anew. An absent partition would not hear of that, and switches its keys by itself on its return. We did not build it.

**Tests.** `LateDraftTest.itsCellIsOpenWhileItWaitsForAnAbsentService` is expected to fail. `itsCellGoesStraightToItsFinalValueAfterThatOutage` passes, and failed under the attempt.
