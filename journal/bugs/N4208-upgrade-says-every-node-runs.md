# N4208: `upgrade` said that every node ran the new release, while one did not

- **Found by** an outside check of upgrades, by a model. A node was killed at the switch, and its second check failed. The command exited 0.
- **Cause.** The upgrade was `done` for the first node that had switched, and the command then asked only whether nodes answered. The node hid its trouble, since it could not learn of the decision.
- **Fix.** The notes of a done upgrade name each node that has yet to report the new build. Until they are empty it is listed as `finishing` and open, so the command of 0.7.0 waits too. A node takes a missed decision, with its digest, from its peers' health answers, and then shows why it cannot follow. The command fails with that reason.
- **Test.** `UpgradePlannerTest.itNamesEachNodeUntilThatHasSaidThatItRunsTheNewBuild`.
