# N2093: Rolling back a new service left nodes that could not start

- **Found by.** An outside check of the fixes, by a model.
- **How it showed, and cause.** A fix for N1012 accepted the rollback as the service had never run. A node that came back then founded it, and the others' saved deployment no longer fitted.
- **Fix.** That fix was undone. No release had it.
- **Test.** `RolloutTest.aDeploymentWhoseNewServiceNeverStartedIsRolledBack_andMadeAgain`.
