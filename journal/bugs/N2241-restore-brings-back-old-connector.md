# N2241: a restore brought back the connector that a deployment had replaced

- **Found by** an outside check of deployments, by a model.
- **How it showed:** After the release, all new payments went to the replaced provider.
- **Cause:** `restore` compared only the jars with those of the restored time.
- **Fix:** It also compares the connectors of the deployment that was in force, unless the file is known to be later.
- **Test:** `RestoredRolloutTest.aReplacedConnectorDoesNotComeBack_butALaterEditHolds`, on a real node. It fails with the fix taken out.
