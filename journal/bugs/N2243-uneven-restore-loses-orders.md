# N2243: a restore to different times forgot an answer, and hid a revocation

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** A partition that could not upload paid a card that had been paid by hand. With such a coordinator, `restore release` passed although a revocation was lost. Both came with the fix of K106.
- **Cause:** Later orders were looked for only in the coordinator's store, after its own cut.
- **Fix:** After such a restore every open effect awaits a decision. Blocks that only partitions had count as lost revocations.
- **Test:** `UnevenRestoreTest`. With the fix taken out, the card leaves, and the revocation is not offered.
- **Cost:** The range of such a revocation is lost, so the order that is printed undoes nothing earlier.
