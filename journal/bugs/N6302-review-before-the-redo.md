# N6302: After a loss, a refund left though its decision was about to come back

**Found by** an outside check of clients' records, by a model, on real nodes. It came with the [stored reviews](../stored-reviews.md).

**How it showed.** A refund waited for a decision in another service, which then went back to before that repair. The refund left at once. The redo opened the decision again, and its answer moved the money a second time.

**Cause.** A loss begins a new review. That ran before the redo, found no decision, and replaced the one that had held the refund.

**Fix.** No review begins while a redo is under way. Partitions go by those that they have.

**Cost.** A step that no review had passed before a loss waits until the redo is done.

**Test.** `LaterDecisionsTest.aRefundGoesOnWaitingForADecisionThatItsPartitionHasLost`, which was seen to fail.
