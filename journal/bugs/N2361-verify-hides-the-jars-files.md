# N2361: verify could not load a jar that reads a file

- **Found by** an outside check of deployments and the backup, by a model.
- **How it showed:** "cannot be loaded", for a provider that reads the file which its settings name.
- **Cause:** The replay was confined wherever Landlock is, whatever `--unconfined` said.
- **Fix:** It may read the files that the jars' settings in the user's own cluster file name. A backup's settings open nothing, since the audited party wrote them. `--unconfined` lifts the confinement, and the error names it.
- **Test:** `VerifyCommandTest`, whose provider reads such a file, and `ConfinedJvmTest`.
