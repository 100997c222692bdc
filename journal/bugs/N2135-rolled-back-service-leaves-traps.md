# N2135: A rolled-back service broke `verify --from`, a second rollback, and a copied file

- **Found by** an outside check of the operator's tools, by a model. All three came with the fix of [N1012](N1012-no-rollback-of-a-new-service.md).
- **The backup's layout** was named by its number of groups, so the first was kept whether or not a service was rolled back. The name now says which are. Test: `DeployedFilesTest`.
- **A second failed try** could not be rolled back, since the empty stand-in's partitions had been founded. A service now counts as having run only if its partition's active release has its code. Test: `RolloutTest.aDeploymentWhoseNewServiceNeverStartedIsRolledBack_andMadeAgain`.
- **The very file that was deployed** passed for stale, since `deploy` adds the stand-in. The node now adds it too before it compares. Test: `RolloutTest.aMachineMayBeGivenTheDeployedFile_thoughThatLacksIt`.
- **A file that said `rolledBack`** dropped a service that had run, as a second check found. That is now refused. Test: `RolloutTest.aRolledBackServiceIsEmpty_namesNoNode_andIsNotSlippedInBeforeAnother`.
- **Cost.** Rolling back a founded service needs its partitions to answer. Each test failed before its fix.
