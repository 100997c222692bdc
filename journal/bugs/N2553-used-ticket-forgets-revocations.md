# N2553: a restore with a used ticket forgot revocations

- **Found by** an outside check of the operator's tools, by a model.
- **How it showed:** A restored cluster revoked an agent, and was restored again with the same `--ticket`. The agent could write, and nothing listed the order.
- **Cause:** A restore ignores its own incarnation, since all machines must build the same stores.
- **Fix:** The ticket is refused once that incarnation has a person's order, and all the machine's groups have run in it. A late machine starts empty instead.
- **Test:** `RestoreTest.aTicketIsRefusedOnceItsClusterHasTakenOrders`, seen to fail.
