# N2027: verify could not read a backup of 0.5.0

- **Found by** restoring and verifying a backup that 63cfa9c3 had made.
- **How it showed:** "There was no repair 1".
- **Cause:** Its stores have the fourth value format, which only a leader converted.
- **Fix:** `verify` converts its copy.
- **Test:** `RepairVerifierTest.aBackupOfRelease5IsConvertedFirst`.
