# N2242: the sweep left times listed whose snapshot was missing

- **Found by** `RandomPlaceFaultsTest`, now and then.
- **How it showed:** A listed time lacked a deleted file.
- **Cause:** The sweep passed over the last hour, which under a wrong clock need not end. It also checked only one of two chains that overlap. The seed did not repeat, since files have random names and heads are read side by side.
- **Fix:** The last hour is swept too, and a window ends with its chain. The test sorts files without their random part, and denies only one head.
- **Test:** That one, and `UntrustedPlaceTest.aChainThatAnotherOverlapsIsAuditedToo`. With the sweep and the windows as they were, seeds 2 and 6 fail.
  The second test fails only if the fix of [N2246](N2246-listed-time-lacks-a-log.md) is taken out too, since either covers its case.
- **What failed:** The overlap was the first guess. It was a bug, but not this seed's.
