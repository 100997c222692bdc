# N2321: A new call's ids depend on the sequence of orders

Found by a model, while mending [K117](K117-order-of-new-calls.md). Two revocations gave an invoice one `context.id` in one sequence, and another in the other.

**Cause.** A call's random values came from its parent's position. If that parent is a new call too, its position depends on the repair that first made it.

**Fix.** They come from the parent's own seed, which `Ancestry` carries. Calls that are already published keep theirs.

**Cost.** Ten bytes for each new call below another. One that 0.5.0 had made gets other ids if a restore loses it.

**Test.** `CallOrderTest.aNewCallsIdsDoNotDependOnThePlaceOfItsParent`, which was seen to fail.
