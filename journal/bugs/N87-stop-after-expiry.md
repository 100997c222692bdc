# A stop after expiry kept its values and sent its effects

- **Found by:** An outside check of an ageing cluster, by a model.
- **How it showed:** A repair that had waited for approval said `stopped`, and changed nothing back.
- **Cause:** Only open repairs held the horizon, and a withheld one is closed.
- **Fix:** Withheld repairs hold it too.
- **Test:** `StoppedOrdersTest.whatItChangedDoesNotExpireWhileItIsWithheld`.
- **Also:** The first version of the test passed on the old code: an idle partition holds expiry, so it has to be read.
