# `attach install` under an earlier release's adapter spoilt the journal

- **Found by:** An outside check of attached databases, by a model.
- **How it showed:** The adapter of 0.7.0 went on after the new installation, and packed a large row's digest as its value. The undo of that row was refused for good.
- **Cause:** An adapter checks the format only at its start, and the upgrade did not take its lock.
- **Fix:** The script that raises the format first takes that lock, and fails if an adapter has it. So `--print`, `try` and `remove` are covered. An adapter upgrades on the connection that holds its lock.
- **Test:** `OwnershipTest.anUpgradeIsRefusedWhileTheEarlierAdapterRuns`.
