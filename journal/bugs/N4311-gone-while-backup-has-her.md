# N4311: An erasure was `gone` while the backup had her

- **Found by** an outside check of erasure, by a model, on 0.7.0.
- **How it showed.** The cluster was off for five days, and said `gone` as it started.
- **Cause.** The state came from arithmetic on dates.
- **Fix.** See [gone on each store's word](../erasure-gone.md).
- **Test.** `GoneTest.itWaitsForTheBackupToLoseTheOrder_thenForEveryReplica_andThenForTheBackupAgain`.
