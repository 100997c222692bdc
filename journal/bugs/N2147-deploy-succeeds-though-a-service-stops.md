# N2147: `deploy` exited 0 though it had stopped a service

- **Found by** an outside check of the operator's tools, by a model, as a lead.
- **How it showed.** On a single node, a jar changed a field's type. Its partitions failed, and `deploy` only warned that new code may not be active yet. Deploying the earlier jar brought them back, with their rows.
- **Cause.** A jar meets the stored tables only as its replica starts. With several nodes the next turn never comes, and `deploy` fails. A lone node has no next turn.
- **Fix.** `deploy` fails, and gives the replica's reason, if a group ends with a failed replica and no leader. The service is still down until the next deployment.
- **Test.** `DeployCommandTest` has the rule. The failure was seen on a real node only, which now gives exit code 1.
