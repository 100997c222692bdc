# A retry paid twice after a deployment changed the handler's key

**Found by** an outside check of suspected faults, by a model.

**How it showed.** The same request under the same idempotency key ran in a second partition.

**Cause.** Requests are routed by the latest version's key, and idempotency keys belong to a partition.

**Fix.** A node does not start with a release that keys a handler by another member of the same input than its last release did. That is like the rule for tables: the new handler needs another name.

**Test.** `KeptCodeTest.aReleaseThatWouldSendARetryToAnotherPartitionIsRefused`.

**Not taken.** Asking the old partition first would put a second partition on the path of every such write, and the two would still race during the deployment.
