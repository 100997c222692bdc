# N5405: An erased customer's charge was reversed if a repair had already passed it on

- **Found by** an outside check of the fixes to erasure, by a model. Seed 9100177 of `--erasures` shows it too.
- **How it showed.** A repair published with a limit of 0, and passed Bob's charge to Ann's action. Bob was erased, and the repair approved. The provider got his refund, with his name.
- **Cause.** Only the entry's own action was asked about, and not its lender. That may be in another partition, which alone knows of the erasure.
- **Fix.** A handover carries the lender's key, and the last order to erase that its partition had heard of. If any order has come since, the taker asks that partition before its step (`Loans`).
  An erased lender's effect is set aside as `kept`, and the taker sends its own. `erase` names the refund that it drops.
- **Rejected.** The lender's partition could tell its takers, but it has no index from a key to its effects, and the news would race the step.
- **Cost.** The key and a stamp in each such entry. After any erasure in the cluster, such a step waits for one round trip, or for the lender's partition if that is down.
- **Left.** What 0.7.0 had handed over from another partition has no key, so `erase` could not name it. It is taken back as before.
- **Test.** `ErasedMoneyTest.aChargeThatWasHandedOverBeforeItsOwnKeyWasErasedIsNotReversed`.
