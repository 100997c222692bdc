# N2118: Nodes that a resume had left out brought an old deployment back

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** The resumed side went back to the earlier release and provider. If it had added a service, it halted instead.
- **Cause.** Topologies were ordered by a count of changes, and healing had made the other side's higher.
- **Fix.** They are ordered first by the time of an operator's last order. A change names the version that it is based on, since the count no longer shows a conflict.
- **The halt.** A node that cannot run a deployment now leads the coordinator, so that another can be made (`RolloutTest.aNodeThatCannotRunWhatItHasMissedLeadsOnlyTheCoordinator`).
- **Considered.** Ordering by the coordinator's lineage. Then a resume would drop a deployment that only the returning nodes know of, though nobody had replaced it.
- **Test.** `NodeOrdersTest.ofTwoSidesOfAResumeTheOneWithTheLaterOrderWins`.
