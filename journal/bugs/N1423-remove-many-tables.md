# N1423

`attach remove` failed with 5,001 tables.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** One transaction locked every trigger.
- **Fix.** It takes a table at a time.
- **Test.** `SessionsAndLocksTest.aRemovalTakesMoreTablesThanOneTransactionCanLock`.
