# N2002: The mirror took over the tables of another cluster of the same name, and deleted their rows

- **Found by** an outside check of the clients and connectors, by a model.
- **Cause.** `Target.load` compared only the name.
- **Fix.** Each page of the feed gives its partitions' first commit times. The mirror stores them, and stops at one that differs.
- **Test.** `MirrorRestoreTest.aClusterOfTheSameNameTakesNoTableOver`.
- **Cost and limits.** A mirror also stops when a partition was started empty, where its tables may be the last copy. A database that 0.5.0 wrote belongs to the first cluster that follows it.
