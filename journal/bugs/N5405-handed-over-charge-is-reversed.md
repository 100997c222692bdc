# N5405: An erased customer's charge is reversed if a repair had already passed it on

- **Found by** an outside check of the fixes to erasure, by a model.
- **How it showed.** A repair published with a limit of 0, and passed Bob's charge to Ann's action. Bob was erased, and the repair approved. The provider got his refund, with his name.
- **Cause.** Only the entry's own action is asked about, and not its lender.
- **Fix.** **None yet.** The lender may be in another partition, which alone knows of the erasure, so netting would have to carry that news. The taker must then set the charge aside, and send its own.
- **Test.** `ErasedMoneyTest.aChargeThatWasHandedOverBeforeItsOwnKeyWasErasedIsNotReversed`, which is expected to fail.
