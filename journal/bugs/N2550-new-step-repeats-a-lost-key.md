# N2550: after a loss, a new step left under the key of a lost one

- **Found by** reading what a test of [N2401](N2401-void-names-a-voided-key.md) had sent.
- **How it showed:** Lost repairs had made a hold and voided it. After the loss was closed, a repair made it again under the same key, which a receiver that deduplicates would drop.
- **Cause:** A key follows from the step and its number, and a loss winds the numbers back.
- **Fix:** Numbers go on past that of a key which a person gives. For an effect that holds nothing, closing the loss skips a thousand. As with N2401, that needs the coordinator or the backup to know the lost repairs.
- **Test:** `RandomLossesTest.aHoldThatLostRepairsHadMadeAndVoidedIsMadeUnderANewKey`, seen to fail.
