# N2240: two clusters could both claim a store that has no conditional put

- **Found by** a review of the fix of N1301, by a model.
- **How it showed:** By reading only.
- **Cause:** After a 501 the claim was a plain put. The conditional put also lacked the time limit of other uploads.
- **Fix:** Each claimant first leaves its name, and puts plainly only if it finds no other.
- **Test:** `UntrustedPlaceTest.noTwoWinAClaim_thoughTheStoreHasNoConditionalPut`. With the fix taken out, both win in one of its six sequences.
- **Cost:** In such a race both may lose, and need an empty place.
- **Since 0.7.0** every store is claimed so, and a loser withdraws and tries again: [the design](../late-and-damaged-objects.md). The test is now `oneOfTwoWinsAClaim`.
