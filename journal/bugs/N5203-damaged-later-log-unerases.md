# N5203: One damaged later log made a restore bring erased customers back

- **Found by** an outside check of the operator's tools, by a model. One byte went bad ten seconds after an erasure and a revocation. A restore to before them served the erased row, let the agent write, and warned once on standard error. The same check saw a restore miss orders that a resume had lost.
- **Cause.** A restore read only the coordinator's last state in each incarnation. If that could not be built it took nothing, and stored no note.
- **Fix.** `CoordinatorChains` replays each chain of the coordinator to its own end, from its last sound base. Orders to erase and changes of the revocation log are whole in one batch, so they are also taken from batches beyond the damage. What could not be read is stored as `RestoreStatus.unread` and in `history-lost`, and `restore release` refuses without `--without-revocations`. See [the design](../later-orders-in-a-damaged-backup.md).
- **Test.** `LaterOrdersTest.ordersOnBothSidesOfLaterDamageAreHonoured_andItHoldsTheRelease`, on real nodes, and `CoordinatorChainsTest`, which has the resumes.
