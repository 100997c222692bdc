# N4312: An amendment showed an erased customer's values

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** `repairs/ID/decisions` and `export audit` had her address.
- **Cause.** The coordinator hid an input only if that contained her key.
- **Fix.** The action's partition is asked. Where it cannot be, as for an expired action or in a repair's own summary, every input that the order may cover is hidden.
- **Test.** `ErasedIsHiddenTest.anAmendmentOfHerActionIsHidden_thoughItsInputLacksHerKey`.
