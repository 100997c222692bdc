# A stop sent the withheld effects

**Found** by an outside check of orders and outside effects, by a model. Another revocation covered the same actions, so the take-back changed nothing.

**Cause.** Limits were checked against a forecast, and a step left unless something stopped it.

**Fix.** Each move that a repair causes is claimed in `Permits`, and granted by `Accounts` within that repair's approval. That costs a round trip to the coordinator, and a take-back may need an approval.

**What failed.** At first a question ended a permit, so the rest of its move was charged twice and a done repair asked again. `RandomPaymentsTest` found that.

**Test.** `PermitsTest.aStopSendsNothingThatWasWithheld`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
