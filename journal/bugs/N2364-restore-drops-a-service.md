# N2364: a restore left a whole service empty

- **Found by** an outside check of deployments and the backup, by a model.
- **How it showed:** `restore` exited 0 without a new service's rows, after `backup check` had called the backup sound.
- **Cause:** The number of groups came from the cluster file of whichever node led the coordinator, which may lack a service that others serve.
- **Fix:** A cut, an audit and a pruning take every group that the backup shows to have run by then. So earlier backups restore whole too. The coordinator announces the groups that its store has enlisted, so one that has not uploaded is missed.
- **Test:** `UntrustedPlaceTest.aServiceThatTheCoordinatorsNodeLacksIsKeptAndRestored` and the next, both seen to fail.
