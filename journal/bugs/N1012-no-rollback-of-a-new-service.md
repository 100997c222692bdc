# N1012: A failed deployment that added a service could not be rolled back

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** The earlier jars were refused both with and without the service.
- **Cause.** `LayoutRecord` bound a node to services that had never started.
- **Fix.** A deployment that leaves out a service which never ran keeps it in the list, as `rolledBack`, and with no code. Its partitions keep their numbers, so it is harmless if a node that was down founds it after all.
- **What failed.** Dropping it caused [N2093](N2093-rollback-stops-nodes-starting.md). To be safe, that would also have to hold back its founding, other services' calls to it, and the backup's layout.
- **Cost.** Its empty partitions stay.
- **Test.** `RolloutTest.aDeploymentWhoseNewServiceNeverStartedIsRolledBack_andMadeAgain`.
