# N1314: a restore mistook the release of a time that was uploaded late

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** It refused the jars of that time, and took later ones.
- **Cause:** The release was that of the upload.
- **Fix:** The coordinator's leader notes its release in its store (`RunningRelease`). A backup of 0.5.0 has no such note. If it holds one release, that one ran. If it holds several, `restore` refuses until the operator gives the jars and `--other-release`, and effects that may have left then await a decision.
- **Not chosen:** Refusing every backup of 0.5.0, also where nothing was ever deployed. Or asking the partitions' stores: a machine restores only its own, so two could judge one restore differently.
- **Test:** `RestoreTest.aTimeThatWasUploadedAfterADeploymentKeepsItsRelease` and `alsoInABackupOfRelease5`, on real nodes. A cluster without jars stands in for that release, since it notes none either.
