# N1411

A trial's adapter lifted a cluster's blocks.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The installation named no cluster.
- **Fix.** It keeps the first cluster's claim. `attach install --take-over` hands it on.
- **Test.** `OwnershipTest.anotherClusterLiftsNoBlockUnlessItIsGivenTheDatabase`.
