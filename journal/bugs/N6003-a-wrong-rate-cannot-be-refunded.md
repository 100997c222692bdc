# N6003: A wrong rate could not be refunded if the payload refused 0 units

- **Found by** an outside check of the last fixes, by a model.
- **How it showed.** The refund ended as `compensation-threw`, and the provider kept the wrong sum.
- **Cause.** Where a kind refuses a difference of nothing, any one member that differed was taken for an amount. That was the rate. Two differences of `null` also passed for one payee.
- **Fix.** If the kind refuses the real difference too, or gives none, the effect is reversed in full and sent again.
- **Test.** `AdjustmentsTest.soIsOneWhoseKindRefusesADifferenceOfNothing`.
