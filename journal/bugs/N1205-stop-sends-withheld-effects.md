# A stop sent the withheld effects

**Found** by an outside check of orders and outside effects, by a model. Another revocation covered the same actions, so the take-back changed nothing.

**Cause.** Limits were checked against a forecast, and a step left unless something stopped it.

**Fix.** Each move that a repair causes is claimed in `Permits`, and granted by `Accounts` within that repair's approval. That costs a round trip to the coordinator, and a take-back may need an approval.

**Test.** `PermitsTest.aStopSendsNothingThatWasWithheld`.

**Not checked.** No test was run without the fix, and the first case was not run again on real nodes.
