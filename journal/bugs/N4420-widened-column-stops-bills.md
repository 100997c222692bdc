# A widened column stopped every bill

**Found by** an outside check of rules in an attached database, by a model.

**How it showed.** `bills.pence` became `numeric(12, 2)`, and no later bill was charged.

**Cause.** The guard on migrations knew only the kind `number`, and the handler could not take `200.00` for a whole one.

**Fix.** Such a column needs the kind `whole number`, so that migration is refused. An upgrade gives that kind to each sent number that is whole. Sending `200.00` as `200` was not chosen: it would change the calls of recorded actions when they are replayed.

**Test.** `WitnessTest.aColumnThatIsSentAsAWholeNumberCannotGetDecimalPlaces`, and `StoredRulesTest`.
