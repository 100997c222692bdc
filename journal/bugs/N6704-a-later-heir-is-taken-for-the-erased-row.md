# A later guest's row was taken for the erased one

- **Found by:** An outside check of the fixes of erasure, by a model. It was new with the fix of [N6502](N6502-erasure-hides-anothers-wrong-price.md).
- **How it showed:** An agent's booking had taken her key, and was undone. Bob's later booking there was deleted from Unpick, and his bill was never repaired. The same happened if an agent had deleted Bob's booking before the erasure (N6705).
- **Cause:** Only one insert counted as the heir, and only while its row was there.
- **Fix:** The mark lists the latest 64 inserts under the key that stand, also those after the erasure and those of deleted rows. A row is hers only if that list is empty.
- **Test:** `ErasedSourcesTest.soItDoesHoweverOftenTheKeyHasChangedHands`.
