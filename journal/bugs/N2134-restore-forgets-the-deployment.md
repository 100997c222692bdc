# N2134: After a restore, an emptied node paid the provider that a deployment had replaced

- **Found by** an outside check of the operator's tools, by a model. A node that was left out of the restore came back empty, led, and sent 10 of 20 payments to the old provider.
- **Cause.** A restore dropped the rollout with the rest of the topology, and `deploy` never changes machines' files.
- **Fix.** If there was a rollout at the restored time or at the end of a later history, the restore deploys its own file. Other machines take that up like any deployment that they have missed.
- **Not chosen.** Keeping the stored rollout. It names the old nodes, and is not what `--other-release` asks for.
- **What the first fix broke.** It put the rollout into the coordinator's store. A second outside check found that files edited before the first start then passed for ones that had missed it, and that a time before the first deployment was not covered. Each restored node now gets the rollout as one that it has accepted.
- **Test.** `RestoredRolloutTest`, which failed before each fix. Before the second it stopped at the missing rollout, so only the finder's script showed the edit being lost.
- **Cost.** None was measured.
