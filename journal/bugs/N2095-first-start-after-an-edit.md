# N2095: A first `up` waited if a node was renamed after `secrets create`

- **Found by.** An outside check of the fixes, by a model.
- **How it showed, and cause.** That node had no permit to found a cluster.
- **Fix.** Permits are given again while no node has started, and one of the coordinator's still has its own.
- **Test.** `FoundersTest.aNodeThatIsAddedBeforeTheFirstStartGetsOneToo`.
