# N5202: A restore to before a service was deployed ended the mirror

- **Found by** an outside check of the operator's tools, by a model. The mirror exited with "mirrors c of another cluster", for all services, and could not be started again.
- **Cause.** A partition's origin is its first commit time. One that had no store at the cut got a new one.
- **Fix.** The restore gives such a store the origin that the backup knows for it from after the cut.
- **What it leaves.** If the service was never uploaded, as when the cluster was lost seconds after the deployment, nothing knows its origin. The mirror then refuses as before, and says which schema to drop.
- **Test.** `RestoreTest.aServiceFromAfterTheCutKeepsItsOriginInTheFeed`, on a real node.
