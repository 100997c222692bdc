# N1319: verify failed a right repair after a replay with an empty key

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** It signed FAILS, also for unrelated later repairs.
- **Cause:** The oracle's context lacked the rules for keys, names, unreadable inputs and the size of output.
- **Fix:** It has them.
- **Test:** `FailingReplaysTest`.
