# N2134: After a restore, an emptied node paid the provider that a deployment had replaced

- **Found by** an outside check of the operator's tools, by a model. A node that was left out of the restore came back empty, led, and sent 10 of 20 payments to the old provider.
- **Cause.** A restore dropped the rollout with the rest of the topology, and `deploy` never changes machines' files.
- **Fix.** If there was a rollout at the restored time, the restore deploys its own file. Other machines take that up like any deployment that they have missed.
- **Not chosen.** Keeping the stored rollout. It names the old nodes, and is not what `--other-release` asks for.
- **Test.** `RolloutTest.aRestoreRefusesTheConnectorThatADeploymentHadReplaced_alsoOnAnEmptiedNode`, which failed before the fix.
- **Cost.** None was measured.
