# N4111: A late copy brought a removed webhook back

**Fixed:** the coordinator keeps its [first answer](../first-answers.md). Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** The order to add a webhook waited in a paused node. The webhook was added by a retry, and removed. The node woke, and the address got events again.

**Cause.** A removal forgot the addition's key, and only the last removal's key was kept.

**Test.** `FirstAnswersTest.aRemovedWebhookDoesNotComeBack` and `norIsALaterOneRemoved`.
