# A repair never ended while two damaged services took turns to be down

**Found.** A known issue, which an outside check by a model ran on real nodes. After ten turns the repair was still applying.

## Busy keys

**Cause.** The silent partition's last report bounds the frontier, so it is always a turn behind. A key that is written in every turn never
falls below it, and an outage lifted the fence that would have left the key alone.

**Fix.** After three outages with no steady progress in between, `FenceWidth` keeps fences wide through outages, for up to twice the longest
of them. Fences only delay, so the frontier's rule is as it was. Wrong cells are refused retryably for a few turns.

**Test.** `OutagesTest.aRepairEndsThoughTwoServicesWithBusyKeysAreNeverUpTogether`.

## Services that owe each other messages

We took the outside check's run for the case of busy keys, and it still failed. Its first service calls the second with each sale.

**Cause.** Packets went only from leader to leader.

**Fix.** [The coordinator passes them on](../never-up-together.md). That run's repair then ended after five turns, in 80 s.

**Tests.** `OutagesTest.aRepairEndsThoughServicesThatOweEachOtherMessagesAreNeverUpTogether`, `TakingTurnsTest`, and the simulator's `TURNS`.
