# Damaged logs were cut silently

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** One bit in each of three logs lost 39 rows, with no line in any log.
- **Cause.** Opening took every bad record for a torn write, and cut before it looked at the mark.
- **Fix.** It is damage if the mark names that entry. With no mark, it is damage if the record lacks no sector and whole ones follow it. Any other cut is logged, and leaves a copy.
- **Test.** `DiskRuleTest.aLogThatIsDamagedInTheMiddleIsReportedAndLeftAsItIs`.
- **The rest of it.** After a reboot, damage in the very last record, a zeroed sector or a missing file still looked like a torn write. The file `written` now names the last entry that the log has synced, and a log that ends before it is damaged. The test is `DiskRuleTest.damageInTheVeryLastEntryIsReportedAfterAReboot`.
- **Costs and what failed.** One write of 16 bytes, with no sync, for each append to a replica's own log, and a sync before each cut. Calling every bad last record damage was considered and dropped: a disk that tears inside a sector would halt a group after a power cut.
- **What cannot be told apart.** A sector that was synced and then lost, just before a power cut, leaves the bytes that a sector leaves which was never written. A note of the sync needs a sync of its own, of which the same is true. So `written` may lag by the system's write-back delay, and it does not cover the shared log's last three seconds. Such a replica is unproven and is refilled. A write is lost only if the disks of a majority fail in that way at once.
- **Why that stays open.** In one history the entry is synced and acknowledged, and the disk then loses its sector. In the other the power goes before the sector is written. `DiskRuleTest.soIsASyncedSectorThatIsLostJustBeforeAPowerCut`,
  which is expected to fail, stages the first by putting back the very bytes of the second. The second must start unaided, and a person could not tell them apart either. Syncing `written` before each acknowledgement
  would double the syncs of every write, and a disk that loses its last synced sectors would lose that one too.
