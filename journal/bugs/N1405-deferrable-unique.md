# N1405

An undo got a duplicate past a deferrable constraint.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** A replica skips PostgreSQL's recheck, and a query cannot see open transactions.
- **Fix.** The undo turns that recheck on for its own transaction. The table's other writers wait meanwhile.
- **Test.** `ApplicationTest.aDeferrableConstraintHoldsAgainstAnOpenTransaction`.
