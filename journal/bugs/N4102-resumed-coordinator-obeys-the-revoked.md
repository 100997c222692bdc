# N4102: A resumed coordinator obeyed a revoked operator

**Fixed:** it takes no order but a block before its [roll call](../roll-call.md) has closed. Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A deputy's client retried an erasure while the coordinator was resumed from before the deputy's revocation. The row was erased.

**Cause.** Authors were checked against the survivor's revocation log, before any partition had reported.

**Test.** `ResumedCoordinatorTest.anOperatorWhomOnlyAnAbsentPartitionKnowsAsRevokedIsNotObeyed`, `andWhomHeBlocksIsLetInAgain` and `aNodeMustAskThePartitionsAboutAnOperator_butTheAuditTrailTakesEntries`.
