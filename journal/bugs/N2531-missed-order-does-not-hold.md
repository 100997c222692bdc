# N2531: A missed order does not hold when a later repair makes its call

**Open.** Found by the simulator: seed 512470294239, at c6269269.

**How it shows.** An order names a call that only a plan makes. Another repair takes the caller away, so the order is listed as `missed-order`. A reinstatement then makes the call, and it runs as if there were no order.
In another sequence the order would hold. The oracle applies it, so `verify` should differ too.

**Cause.** An order is stored in its action's revision, and a call that nobody makes has none ([N1113](N1113-undo-is-dropped.md)).

**No fix was built.** Each partition would have to store such orders by the call's name, and stops, reopenings and expiry would have to reach them. That is a new stored table.
We left the oracle as it is, since the manual promises the same result in any sequence.

**Test.** `MissedOrdersTest.itHoldsIfALaterRepairMakesThatCallAfterAll` is expected to fail.
