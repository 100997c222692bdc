# A move with processPerReplica could not finish

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** The old processes left the file, and those of other groups got other ports.
- **Cause.** An entry's processes and ports follow from the placement.
- **Fix.** Such an edit is refused. The way forward is to list the processes as nodes of their own, which changes no name, port or folder.
- **Test.** `ClusterFileTest.aMoveThatWouldRenumberProcessesIsRefused_untilEachIsANodeOfItsOwn`.
- **Costs and what failed.** Ports by group number would make such moves work directly, but would change the ports of every such cluster.
