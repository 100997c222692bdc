# A stopped patch kept what it had let succeed

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A patch let a failed call succeed, with its payment withheld. Another repair, or a redo, ran the call again. When the patch was stopped the charge stayed, and the payment went out.
- **Cause:** The later run was not void, and no value or input of it differed. The old code failed on it, which was taken for a patch that fails.
- **Fix:** A run that fails without the patch which is being ended is passed over. And a take-back [shakes](N269-revoked-amendment-stays-downstream.md) every redo of the repair that it names, since the redo's runs rest on that.
- **Test:** `TakenBackOrdersTest.aLaterRepairsRunEndsWithThePatchThatHadLetItSucceed`, and `RedoneOrdersTest.aPatchThatWasDoneAgainCanBeStopped`.
