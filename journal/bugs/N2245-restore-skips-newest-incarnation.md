# N2245: a restore passed over the newest incarnation in silence

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** One machine had never uploaded since a restore. The next restore went back to before that, and said nothing.
- **Cause:** An incarnation that lacks a group has no restorable time.
- **Fix:** Restored nodes note in the backup which cut they came from (`Parent`). A group that has not uploaded since is taken from that cut, as a straggler. Without that note or that cut, as in a backup of 0.5.0, `restore` says so, and takes the earlier incarnation only if it is named.
- **Test:** `UntrustedPlaceTest.aLaterIncarnationThatLacksAGroupIsNotPassedOverInSilence`, whose expected failure showed the refusal, and `aGroupThatHasNotUploadedSinceTwoRestoresKeepsNoOthersWritesOut`, which needs the note and so was not run without the fix. On real nodes, `LaterOrdersTest.aMachineThatNeverUploadsAfterARestoreCostsOnlyItsOwnGroups`.
