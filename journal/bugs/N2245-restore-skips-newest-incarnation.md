# N2245: a restore passed over the newest incarnation in silence

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** One machine had never uploaded since a restore. The next restore went back to before that, and said nothing.
- **Cause:** An incarnation that lacks a group has no restorable time.
- **Fix:** `restore` says so, and takes the earlier one only if it is named.
- **Test:** `UntrustedPlaceTest.aLaterIncarnationThatLacksAGroupIsNotPassedOverInSilence`.
- **Open:** The groups that it does have cannot be restored.
