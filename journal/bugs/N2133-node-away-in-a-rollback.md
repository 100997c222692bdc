# N2133: A node that was down during a rollback never started again

- **Found by** an outside check of the tools for nodes, by a model. The earlier jar was put back and deployed. The node that had been down refused it as stale, and `unpick up` then started no node at all.
- **Cause.** The guard of N1007 judged by the last deployment that the node knew, and ended it before it could hear of a later one.
- **Fix.** Doubtful files stop no node. It starts with the deployment that it knows, `status` and `up` say why, and it catches up like any other. `unpick restart` still refuses beforehand.
- **Test.** `RolloutTest.aNodeThatWasAwayInARollbackStarts_andCatchesUp`, which failed before the fix. Six assertions had demanded the refusal. They now demand the deployed code and the message, over two starts.
- **Cost.** An edit that is passed over shows in `status`, and no longer as a node that fails.
