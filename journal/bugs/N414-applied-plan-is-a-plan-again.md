# After the coordinator is resumed, an applied repair shows as a plan

**Found by** an outside check of the core, by a model.

**How it showed.** The coordinator was resumed from between an amendment's plan and its approval. `discard` succeeded while the values stood, and `reopen` was refused.

**Cause.** Only repairs that the coordinator had never heard of were marked as lost.

**Fix.** One that is open here, and that the partitions no longer list as open, gets the order `lost`. It is `done` unless no repair can have ended since (`LostOrders.noteEnd`).
Each tenure now notes its last repair, so that a new repair with a lost one's id is not taken for that.

**Test.** `CoordinatorGoesBackTest.aPlanWhoseApprovalWasLostIsNoPlanAnyMore`.
