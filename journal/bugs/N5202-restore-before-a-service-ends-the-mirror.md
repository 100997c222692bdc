# N5202: A restore to before a service was deployed ended the mirror

- **Found by** an outside check of the operator's tools, by a model. The mirror exited with "mirrors c of another cluster", for all services, and could not be started again.
- **Cause.** A partition's origin is its first commit time. One that had no store at the cut got a new one.
- **Fix.** The restore gives such a store the origin that the backup knows for it from after the cut.
- **A service that was never uploaded,** as when the cluster was lost seconds after the deployment, has an origin that nothing knows. Its tables in the mirror are then the only copy of its rows, so the mirror rightly keeps them. But it exited for all services. Now that service alone waits, says which schema to drop, and begins again once it is gone. The mirror exits only if all its services are another cluster's. `MirrorRestoreTest.oneServiceThatBeganAgainKeepsItsLastRows_andStopsNoOther` failed before.
- **Test.** `RestoreTest.aServiceFromAfterTheCutKeepsItsOriginInTheFeed`, on a real node.
