# N2360: verify failed a right repair in another locale

- **Found by** an outside check of deployments and the backup, by a model.
- **How it showed:** With `LANG=C.UTF-8`, a handler's currency format differed in the replay.
- **Cause:** The replay's new process of its own did not pin the locale.
- **Fix:** It does.
- **Test:** `VerifyCommandTest`, whose handler rejects a replay in another locale. That shows it only on a machine that is not `en_US`.
