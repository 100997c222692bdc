# A decision about an overcharge counted its refund by hand twice

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A clerk had refunded 89 of a charge of 99. The charge's question was answered `replace`, with 10. The account was 89 short, and nothing was open.
- **Cause:** A decision booked no debt, since its decider has seen the action. But nobody is shown the later refund.
- **Fix:** What a `replace` or an `undo` changes is owed, to a request of just that amount.
- **Test:** `FixByHandTest.theRefundOfAnOverchargeIsAskedAboutOnceADecisionMendsThat`.
