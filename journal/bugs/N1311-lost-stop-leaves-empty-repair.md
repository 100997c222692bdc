# N1311: after a lost stop, a revocation was done with nothing undone

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** It was at `needs-approval` again, and an approval made it `done` while the wrong price stood.
- **Cause:** `LostOrders` looked only at open repairs, not at a withheld one that partitions had let go.
- **Fix:** Such a repair gets the order `lost`. If the revocation log shows that its rulings were taken back, it is `stopped`. Nothing shows that of an amendment, so a follow-up puts its verdicts back in force once it is approved again.
- **Test:** `CoordinatorGoesBackTest.aRevocationWhoseStopWasLostIsStopped_andCanBeOrderedAgain`, and `LostStopsTest`, seen to fail.
- **What failed:** The first fix went by the shared epochs, and passed its test but not the script. Nothing counts as shared if the whole leader is lost.
