# N2583: An add through a view with its table's name counted as blind

- **Found by** an outside check of attached databases, by a model. The view's condition let it reach the row only by a wrong price, and nobody was asked.
- **Cause.** Statements are matched by names without their schemas.
- **Fix.** No add is blind if a view of the table has the name that it gives.
- **Test.** `TrapsTest.anAddThroughAViewWithItsTablesNameIsAsked`, which failed before the fix.
- **Cost.** Beside such a view, adds to a wrong row of the table itself are asked too. One more catalog query for each table that is updated by key, each time that the inbox is read.
