# N5408: Late calls spent the balance of a key's new life, and were never debited

- **Found by** an outside check of the fixes to erasure, by a model.
- **How it showed.** Three withdrawals of 100 were on their way when Ann was erased. She paid in 100 anew, and 300 were paid out.
- **Cause.** The fix for [N4301](N4301-late-result-deletes-new-rows.md) dropped a late action's writes, but let it read the new rows.
- **Fix.** It finds its key empty (`exec.EmptyKey`). A look-up of its own key, as against a read, still sees the new rows.
- **Test.** `LateAfterErasureTest.aLateCallCannotSpendHerNewBalance`.
