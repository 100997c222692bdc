# A rotten file got a valid checksum, and was copied to every new disk

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** One bit flipped in a segment that was sealed since the last snapshot. After a restart and two replaced disks, all three replicas had the damage, and the group halted.
- **Cause.** A checkpoint took each new file's CRC from the disk, and every later check compared only that.
- **Fix.** A history file's name gets its CRC as soon as it is written, and a table of RocksDB's is checked block by block. A checkpoint that meets a rotten one fails. The replica then opens again, since its last snapshot and its log have all that the file had.
- **Tests.** `DamageTest.noCheckpointVouchesForAFileThatRottedBeforeIt` and `RecoveryTest.aFileThatRotsBeforeItsSnapshotIsMadeAgainFromTheLog`.
- **Costs.** Each new file is read once more, from the system's cache. Rot that an earlier release has already checksummed is still found only when its block is read.
- **A race in the fix.** The store also throws a failed checkpoint's error at its next use. If that came first, the rot was taken for damage, and a lone replica stayed down.
  `RecoveryTest.aFileThatRotsBeforeItsSnapshotIsMadeAgainFromTheLog` timed out so once. The error itself now says that the file was a working one.
  `HarmTest` asks both errors, and fails without that.
