# A cluster that `up` had made was still founded twice

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** With new names and folders, or only a new `data`, `up` started an empty cluster and exited 0.
- **Cause.** Only `secrets create` noted the first nodes, and not their folders.
- **Fix.** `up` notes them too, with the folders. On one machine they stop counting once those folders are deleted, so a fresh start needs no order.
- **Test.** `FoundersTest`.
- **What is left.** A cluster of an earlier release on several machines has no such note until `secrets create` is run, which is a step of the upgrade.
- **Without the fix.** The test fails if `up` notes nothing, and also if folders are not compared.
