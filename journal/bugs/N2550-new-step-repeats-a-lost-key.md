# N2550: after a loss, a new step left under the key of a lost one

- **Found by** reading what a test of [N2401](N2401-void-names-a-voided-key.md) had sent.
- **How it showed:** Lost repairs had made a hold and voided it. After the loss was closed, a repair made it again under the same key, which a receiver that deduplicates would drop.
- **Cause:** A key follows from the step and its number, and a loss winds the numbers back.
- **Fix, in part:** Numbers go on past that of a key which a person gives.
- **What failed:** For an effect that holds nothing, closing the loss skipped a thousand numbers. An outside check, by a model, then had a card charged twice on real nodes: the lost repairs had charged it again, and the repeated order no longer used a key that the provider knew. We took that out, since a double charge is worse.
  A right fix must ask what the receiver holds, and the lost steps are stored only as text.
- **Tests:** `RandomLossesTest.aHoldThatLostRepairsHadMadeAndVoidedIsMadeUnderANewKey` is expected to fail. `aChargeThatLostRepairsHadMadeAgainIsRepeatedUnderNoNewKey` failed with the skip.
- **Status.** Fixed in 0.7.0: [ask what the receiver holds](../ask-what-the-receiver-holds.md). Its tests now run after a resume and a restore, with the loss open and closed, and check the balances.
