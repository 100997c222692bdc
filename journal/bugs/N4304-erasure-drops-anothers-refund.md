# N4304: Erasing one customer dropped another's refund

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** Bob had won a lot at a wrong price, and Ann would win it at the right one. Ann was erased. Bob never got his 300 back, and `verify` passed.
- **Cause.** Netting paired the two charges by their reference, and handed Bob's to Ann's action, which takes no steps.
- **Fix.** An erased action offers and needs no twin. If the handover came before the erasure, the entry knows its lender, and still takes the lender's effect back.
- **Cost.** An erased action's posting that has only moved is reversed and sent again. The simulator's audit allows that for erased actions.
- **Test.** `ErasedMoneyTest.aChargeIsRefunded_thoughAnErasedActionWantsItsReference`, and `alsoIfThatActionHadTakenTheChargeOverBeforeItWasErased`.
