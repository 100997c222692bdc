# N1415

An undo never got hot rows, or those that the revoked role had locked.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** It waited only 50 ms, and only transactions that had written were ended.
- **Fix.** A last try queues for its rows, and a revoked role's transactions that hold locks are ended. Live writers wait behind that try.
- **Test.** `SessionsAndLocksTest.aRevokedRolesLockDoesNotKeepItsUndoOut` and `norDoRowsThatAreNeverAllFree`.
