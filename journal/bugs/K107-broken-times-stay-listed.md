# K107: times that rest on a lost or rotten object stayed listed

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** `backup list` had them, and `restore` refused them.
- **Cause:** Only the latest time was ever looked at.
- **Fix:** `ChainAudit` passes over the earlier hours in turn, and a snapshot that is found damaged ends its times' listing. Rot is still found only by the daily reading of the latest snapshots.
- **Test:** `RandomPlaceFaultsTest`.
