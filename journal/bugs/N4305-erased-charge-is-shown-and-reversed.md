# N4305: An erased customer's charge was reversed and shown

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** As in [N4304](N4304-erasure-drops-anothers-refund.md), with Bob erased. His charge was reversed, and listed with his name under Ann's action.
- **Cause.** The same pairing, the other way round.
- **Fix.** The same. What an effect has taken over is also hidden once its lender is erased.
- **Left.** If the lender is erased after the handover and before the reversal has left, the reversal is still sent: see [N5405](N5405-handed-over-charge-is-reversed.md).
- **Test.** `ErasedMoneyTest.anErasedChargeIsNeitherReversedNorShown_thoughAnotherActionWantsItsReference`, and `aChargeThatAnotherActionHasTakenBackIsHiddenOnceItsOwnKeyIsErased`.
