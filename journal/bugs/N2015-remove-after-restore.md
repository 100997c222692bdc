# N2015: `attach remove` failed after a database was restored

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** It asked for the cluster's claim under a journal that the cluster had left, and each installation had a claim of its own.
- **Fix.** The claim is the partition's first commit time, which outlasts installations and restores. It is asked for under no journal.
- **Test.** `OwnershipTest.aClusterStillOwnsAnInstallationThatADumpBringsBack`.
