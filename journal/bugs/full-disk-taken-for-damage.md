# A full disk was taken for damage

- **Found by.** An outside check of the fixes, by a model. No release had it.
- **How it showed.** After five seconds with no free block, most replicas of a group said that their logs failed a checksum, and stayed `failed`.
- **Cause.** The [fix for damaged logs](N9-damaged-logs-are-cut.md) took a torn record for damage if the mark named it. But the mark also names entries
  that are synced only in the shared log, and a full disk had cut their copy short. The project's own fault library fails writes whole, so its runs could not show that.
- **Fix.** The check first counts the entries that the shared log will give back.
- **Test.** `SharedLogTest.aCopyFromTheSharedLogThatWasCutShortIsNoDamage`.
