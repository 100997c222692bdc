# N1016: A drain waited for ever if only a dead node was free

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** It was accepted, and never ended.
- **Cause.** `NodeOrders` counted dead nodes as free.
- **Fix.** They count only when the node that is to go is dead too, so that several dead ones can be removed in turn.
- **Test.** `NodeOrdersTest.aDrainIsRefusedIfOnlyADeadNodeIsFree`.
