# N1013: A new service waited for a node that had been removed

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** Three of its four partitions never started.
- **Cause.** An empty replica took its first members from the placement once, when it opened.
- **Fix.** While all of a group's logs are empty, a replica opens again if its placement has changed.
- **Test.** `LostCopiesTest.aNewGroupStartsOnceItsDeadNodeHasAStandIn`.
