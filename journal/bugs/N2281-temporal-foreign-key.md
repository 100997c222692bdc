# N2281: An undo broke a foreign key with a `PERIOD`, on PostgreSQL 18

- **Found by** an outside check of attached databases, by a model, as a lead.
- **Cause.** The constraint's operator asks only for an overlap.
- **Fix.** The parents' periods must together cover the row's.
- **Test.** `ApplicationTest.aForeignKeyWithAPeriodStaysCovered`, which needs PostgreSQL 18.
