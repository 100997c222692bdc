# N2022: a short unmount dropped all earlier times

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** `backup status` exited 0, and `restore` refused.
- **Cause:** A node knew its store by its last log file, and had put none into the bare folder.
- **Fix:** Until it has, it looks in each round whether the store has changed. A gap never begins before the group's last base.
- **Test:** `UntrustedPlaceTest.aShareThatIsBackBeforeAnyLogWasPutLosesNothing`.
