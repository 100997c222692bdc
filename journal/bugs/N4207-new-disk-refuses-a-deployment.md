# N4207: A new disk refused a deployment that 0.6.0 had made

- **Found by** an outside check of upgrades, by a model. The node said that a service must name its `partitions`, and never got it.
- **Cause.** That rule for new services was applied to each service that the disk had not seen.
- **Fix.** It applies to a machine's own file, and where a deployment is ordered. What the cluster has accepted is not new.
- **Test.** `RolloutTest.aNewDiskTakesUpADeployedServiceThatNamesNoPartitions`.
