# N1306: a missing head made `restore` go back in silence

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** It exited 0 at the time of an earlier change of leaders.
- **Cause:** Only the heads that existed were read, so another node's stale entry set the latest time.
- **Fix:** Every node in `nodes/` has a head, from its last log file if need be. `restore` and `backup check` also warn if some groups were backed up well beyond the latest time.
- **Test:** `UntrustedPlaceTest.aMissingHeadCostsNoTime`.
