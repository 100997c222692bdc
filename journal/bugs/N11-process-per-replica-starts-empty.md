# Setting processPerReplica started an empty cluster

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** `up` and `status` exited 0, and every row was absent.
- **Cause.** The processes got new names and folders, which looked like a first start.
- **Fix.** A node with no layout reads those of the folders around its own. It refuses a file that has dropped every holder of a group, and says how to move instead.
- **Test.** `ClusterFileTest.aFileThatDropsEveryNodeWithDataIsRefused`.
