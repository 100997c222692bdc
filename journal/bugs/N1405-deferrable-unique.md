# N1405

An undo got a duplicate past a deferrable constraint.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** A replica skips PostgreSQL's recheck, and a query cannot see open transactions.
- **Fix.** That recheck is turned on for replicas until `remove`. At first each undo did so for itself, which locked the table (`ApplicationTest.neitherTakesTheTablesLock`).
- **Test.** `ApplicationTest.aDeferrableConstraintHoldsAgainstAnOpenTransaction`.
