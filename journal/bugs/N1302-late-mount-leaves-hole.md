# N1302: a backup with a hole was called healthy

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** After a late or interrupted mount, `backup status` exited 0 and `restore` lacked a part of the log.
- **Cause:** The shipper went on from its memory of what it had put into the empty mount point.
- **Fix:** Each round looks for the node's last log file, and goes back to what the store has if that is gone. `ChainAudit` also follows the whole chain of the latest time every five minutes. A hole is reported, left out of the windows, and mended with new bases.
- **Test:** `UntrustedPlaceTest.whatWentToAnEmptyMountPointIsUploadedAgain`, `aLostLogIsNoticed_unlisted_andMended`.
- **Cost and limits:** The audit reads the index of each log file since the last bases. An older object that vanishes goes unreported until the next audit. A single machine whose share is never mounted still backs up to its own disk.
