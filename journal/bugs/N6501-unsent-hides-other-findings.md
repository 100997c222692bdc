# A transaction that was kept as `+unsent` was never asked about again

- **Found by:** An outside check of attached databases, by a model.
- **How it showed:** A nightly run could not send one bill, and was kept. A repair then found another of its bills to be a discount off a wrong total. The card stayed overcharged, with no decision.
- **Cause:** The `+unsent` question replaced any other, and its text did not depend on the findings, so the earlier `keep` answered it.
- **Fix:** A transaction with both has one question that says both, under a subject of its own, such as `+explained+unsent:shop.bills`. Keeping either plain group does not cover it. One with only an unsent row keeps its text, and so its answer.
- **Test:** `UnsentRowsTest.aRepairAsksAboutATransactionThatCouldNotSendARow`.
