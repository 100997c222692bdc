# N4109: A repair that was done was shown as discarded

**Fixed:** every partition of a [roll call](../roll-call.md) is heard about every lost repair. Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A service was out when an amendment ended. It was the first to report after the resume, and the amendment was shown as `discarded` while it stood.

**Cause.** A lost repair's record was judged once, by the partition that first named its number.

**Test.** `ResumedCoordinatorTest.aRepairIsDoneIfAnyPartitionSawItEnd_whoeverReportsFirst`.
