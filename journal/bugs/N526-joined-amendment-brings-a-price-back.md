# Taking back an amendment that had joined a revocation's plan brought the revoked price back

- **Found by:** A comparison of twin clusters, with and without the amendment, by a model.
- **How it showed:** A plan revoked a bot and amended a call's note. A later repair put the call in doubt. Reopening the plan's amendment charged the bot's 999 again.
- **Cause:** When an order to run an action ended, its repair's whole run of that action was void, with what the repair's other rulings had done to it.
- **Fix:** The run of a repair that is only [shaken](N269-revoked-amendment-stays-downstream.md) is made again without the order.
- **Test:** `JoinedPlansTest.theRevokedPriceDoesNotReturnToTheActionThatItAmended`.
- **What failed:** At first that ran a fact on repaired values, where only the amendment had let it run. The twins showed it (`aFactThatOnlyItHadLetRunIsAsItWasRecorded`).
