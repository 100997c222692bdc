# N1610: An agent that flooded under its grants was never throttled

**Found** by an outside check of the clients, by a model. With 300 grants, another principal's median went from 7 ms to 5 s.

**Cause.** `FloodControl` went by name, and no grant stood out.

**Fix.** A grant's time counts for its first delegator too, unless the grant stands out alone. While the delegator is throttled, they all share its turns.

**Test.** `FloodControlTest.aFloodUnderManyGrantsIsTheirDelegators_butOneGrantsIsItsOwn`.

**Not done.** `limits.requestsPerSecond` still goes by name.
