# A repair never ended while two damaged services took turns to be down

**Found.** A known issue, which an outside check by a model ran on real nodes. After ten turns the repair was still applying.

**Cause.** The silent partition's last report bounds the frontier, so it is always a turn behind. A key that is written in every turn never
falls below it, and an outage lifted the fence that would have left the key alone.

**Fix.** After three outages with no steady progress in between, `FenceWidth` keeps fences wide through outages, for up to twice the longest
of them. Fences only delay, so the frontier's rule is as it was.

**Test.** `OutagesTest.aRepairEndsThoughTwoServicesWithBusyKeysAreNeverUpTogether`.

**Cost, and what is left.** Wrong cells are refused retryably for a few turns. Two cases stay open, each with a test that is expected to
fail. Services that owe each other repair messages must still be up together: a relay through the coordinator was not built, and would now
have to carry the alignment of packet numbers too. And a service that is down holds a repair even if it was never touched. Nobody can know
that while it is silent: it may hold a request of the revoked agent whose calls or looked-up rows reach any key at any earlier position.
Publishing sooner would break the rule that only final drafts are published.

The outside check's own run still fails after this fix. Its first service calls the second with each sale, so it is the first of the open cases.
We had taken it for the case of busy keys.
