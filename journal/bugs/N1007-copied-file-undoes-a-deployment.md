# N1007: Copying the cluster file brought old code back

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** After a deployment of a jar and a setting, the file was copied to every machine. Restarts ran the old jar with the new setting.
- **Cause.** One hash covered jars and settings, so old bytes with new settings passed for a later release.
- **Fix.** `deployed.json` has a hash of each jar, its settings, the declarations and each connector. A node does not start if any one would go back.
- **Test.** `RolloutTest.aCopyOfTheDeployedFileDoesNotBringTheOldJarBack`.
