# The refund of an overcharge that an amendment had made counted twice

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A fee of 10 was amended to 100, and a clerk refunded 90. Once the amendment was gone, the account was at -80, and nobody was asked.
- **Cause:** A debt was capped at the first run's amount.
- **Fix:** A change to an amount that an earlier repair gave is owed too, and a request of just that amount pays it (`Recount.adjustments`). It is asked about if it found another value than it would now, so one from before the amendment is not.
- **Test:** `FixByHandTest.soIsTheRefundOfAnOverchargeThatAnAmendmentHadMade` and `butNotARefundFromBeforeThatAmendment`.
- **Not taken:** To suspect the first later add of any amount. Most later adds ran before the amendment, so every stop and reopening would raise questions that there would not have been without it. Other amounts remain a part of [K8](K8-hand-fix-counts-twice.md).
