# N1320: verify failed a right repair that was made in an outage (K116)

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** VERIFIED became FAILS, with `before-image`, once a later repair had revised the same action.
- **Cause:** Before-images are corrected outside the revisions, so a replaced revision has stale ones.
- **Fix:** Only the before-images that now count are judged.
- **Test:** `ReplacedRepairsTest.oneThatPublishedABlindWriteEarlyIsVerified`.
