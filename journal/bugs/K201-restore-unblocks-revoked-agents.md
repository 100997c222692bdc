# K201: a restore let revoked agents write again

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** The revoked agent's write got 200.
- **Cause:** Later revocations were only printed, and other later orders not at all.
- **Fix:** The coordinator's first leader blocks those principals, and lists the other orders in a question (`RestoredOrders`). Partitions serve nobody until they have those blocks.
- **Test:** `RestoredOrdersTest.whoWasRevokedAfterTheCutIsNeverServed_andOtherOrdersAreListed`, in the test kit.
- **Cost:** Such a restore serves only once its coordinator runs.
