# N4204: An upgrade's check passed, and then every node exited

- **Found by** an outside check of upgrades, by a model. The cluster file had a new bucket, whose keys the running processes lacked.
- **Cause.** The checks of an upgrade and of a deployment copied some of those of a start. They lacked the backup, sign-on and certificates.
- **Fix.** All three run `Preflight`, and a start takes what it needs from its result. The check also unpacks kept releases into its own folder, where it used to delete the running node's. It is the new release that checks, so this holds from 0.7.0 too.
- **Test.** `RolloutTest.theChecksOfAnUpgradeAndOfADeploymentRefuseWhatAStartDoes`.
