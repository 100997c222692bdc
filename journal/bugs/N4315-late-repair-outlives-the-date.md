# N4315: A late repair kept an erased key past its date

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** A week after the erasure a repair went over her order. At `gone`, the shop's files had her key.
- **Cause.** The repair renewed the note of her row's readers, which lasts longer than history. Only the erasure itself allowed for that.
- **Fix.** All work on an erased key moves the date by the same rule.
- **Test.** `GoneTest.aLateRepairThatRenewsARowsReadersMovesTheDateAsFar`.
