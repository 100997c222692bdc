# A top-up of a sale that a bot had made free counted twice

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** The sale had added nothing, and a clerk added the missing 10. After the revocation the account had 120 for 110, with no question.
- **Cause:** [Top-ups](K8-hand-fix-counts-twice.md) were sought only for the adds of the published run.
- **Fix:** An add that only the draft makes is owed too, also by a new call. Work that only comes back is not, nor an add that goes to another row: that made TPC-C's repair ask about seven deliveries.
- **Test:** `FixByHandTest.theTopUpOfASaleThatWasFreeIsAskedAbout_untilThatRepairIsStopped`.
