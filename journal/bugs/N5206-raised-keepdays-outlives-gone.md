# N5206: After `keepDays` was raised, a restore served an erased customer

- **Found by** an outside check of the operator's tools, by a model, on 0.7.0.
- **How it showed.** The erasure was `gone` while seven files of the backup had her, and the coordinator had dropped the keys.
- **Cause.** Both went by the `keepDays` of the time of the order.
- **Fix.** See [gone on each store's word](../erasure-gone.md).
- **The finder's script** raises `keepDays` to 30, and lets at most 900 steps pass, most with no upload. The backup now holds the erasure for 30 days of uploads, twice over, so it was stopped unfinished. With `keepDays` raised to 3, and 0.3 s more in each step, it passes.
- **Test.** `GoneTest.itWaitsForTheBackupToLoseTheOrder_thenForEveryReplica_andThenForTheBackupAgain`.
