# N5205: `history-lost` showed an erased customer's references

- **Found by** an outside check of the operator's tools, by a model, on 0.7.0.
- **How it showed.** "Repair 1 may have taken back the pay for" was followed by her key.
- **Cause.** The coordinator's notes of moves are finished text.
- **Fix.** Each ends with its effect's id, by which its partition is asked. If the action is lost too, and the partition has an open erasure, the note is hidden.
- **Left.** The note's bytes stay for as long as the question's list does.
- **Test.** `ErasedIsHiddenTest.aRefundThatARestoreHasLostIsListedWithoutHerName`.
