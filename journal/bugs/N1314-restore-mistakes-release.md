# N1314: a restore mistook the release of a time that was uploaded late

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** It refused the jars of that time, and took later ones.
- **Cause:** The release was that of the upload.
- **Fix:** The coordinator's leader notes its release in its store (`RunningRelease`). Backups of 0.5.0 still go by the upload.
- **Not tried:** For those, the partitions' stores name their active releases. But a machine restores only its own partitions, so two could judge one restore differently. `--other-release` lets the right jars in.
- **Test:** `RestoreTest.aTimeThatWasUploadedAfterADeploymentKeepsItsRelease`, on real nodes. For the rest, `alsoInABackupOfRelease5`, expected to fail. A cluster without jars stands in for that release, since it notes none either.
