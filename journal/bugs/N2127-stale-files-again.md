# N2127: A stale file could bring back an earlier deployment, or drop an added setting

- **Found by.** An outside check of the fixes, by a model.
- **Cause.** A node remembered only its own files' pieces, and only those that existed.
- **Fix.** It also remembers each deployment's pieces, and which of them it lacked.
- **Test.** `RolloutTest.norDoesAFileFromBeforeTheLastDeployment`.
