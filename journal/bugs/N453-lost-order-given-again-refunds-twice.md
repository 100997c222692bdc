# A lost order that is given again sends its refunds a second time

**Found by** an outside check of the operator's tools, by a model.

**How it shows.** An amendment undoes a charge, and the refund leaves. The coordinator and that partition are both resumed to before it. The operator gives the order again, and a provider that does not deduplicate refunds twice.

**Cause.** No group knows what the lost order was, so the new one is an ordinary repair. Often no group knows that there was one.

**Why it is not fixed.** A history with the lost order and one without it leave the same stores. The only right answer for both is to ask about every compensation of an earlier action, in every repair,
until those actions have expired. That was not built: a revocation in the month after any resume would have all its mails and refunds wait for a person. The runbook has the operator give lost orders with a limit.

**Test.** `LostWorkTest.aLostOrderThatIsGivenAgainRefundsNobodyTwice`, expected to fail.

**Closed in 0.5.0.** What was left of this now [goes to a person](../a-loss-is-a-question.md).
