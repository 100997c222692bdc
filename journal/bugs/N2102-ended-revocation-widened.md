# N2102: a revocation that an unblocking had ended was offered without its end

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** The printed order undid work from after the restore, and `restore release` accepted no narrower one.
- **Cause:** `lastClock` was left out of what is offered.
- **Fix:** It becomes `--until`, and is never later than the restore.
- **Test:** `LostOrdersTest.aRevocationEndsWhereItsUnblockingWas_andARemovedWebhookIsListed`, on a real node.
