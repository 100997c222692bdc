# A bill that was renumbered before its commit was never sent

- **Found by:** An outside check of rules, by a model.
- **How it showed:** No call and no decision.
- **Cause:** Its first key ended deleted, and its second counted as that of an old row which had moved.
- **Fix:** A new row is followed by its tuples, as for [N4403](N4403-bill-sent-from-mid-transaction.md).
- **Test:** `SendsTest.aNewBillIsSentOnceWhateverKeysItGets_andAnOldOneIsNotSentAgain` and `soIsOneThatATriggerNumbers`.
