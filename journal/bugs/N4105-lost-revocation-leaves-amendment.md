# N4105: A finished revocation left its operator's amendment

**Fixed:** a plan that reviews verdicts is published again too. See [kept plans](../roll-call.md#plans-that-were-applied-in-the-lost-time). Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A deputy's revocation had begun to publish when the coordinator went back to it as a plan. It was shown as `done`, and the deputy's amendment stood in the service that had been out.

**Cause.** Only plans with verdicts of their own were published again. The revocation log has no reviews of an author's orders, so the redo lacked them.

**Test.** `KeptPlansTest.aRevocationTakesItsOperatorsAmendmentBackWhereItHadNotYet`.
