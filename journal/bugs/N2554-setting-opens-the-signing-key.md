# N2554: a jar's setting could open the signing key to the replay

- **Found by** a reading of the fix of N2142, by a model.
- **How it showed:** By reading only. A setting that named the state folder, the folder of `--key`, or a link to a closed folder, let the jars read it.
- **Cause:** The keys were not among the closed paths, and paths were compared as written.
- **Fix:** Both keys are closed, and real paths are compared. A path with a colon, which would count as two, is not opened.
- **Test:** `ConfinedJvmTest.noSettingOpensTheWayToAKey`, seen to fail.
