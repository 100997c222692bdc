# N4112: Lost answers about outside effects were told nowhere

**Fixed:** every resume of the coordinator raises `history-lost`, as a partition's does. Since [pages](../pages.md), the audit entries come back too. Found in an outside check of the record of requests, by a model, on real nodes.

**How it showed.** A deputy answered `leave` to a refused refund, and the coordinator went back. There was no audit entry and no question, so her revocation did not name that answer.

**Cause.** Only a lost repair raised the question. An audit entry leaves no trace that a partition reports.

**Test.** `KeptPlansTest.aLossThatNoPartitionCanShowIsToldToo`.
