# N2582: A migration before the report hid a wrong parent

- **Found by** an outside check of attached databases, by a model. The parent was renamed and a new table took its name, while the adapter was down. Dropping it and making another, or converting it, did the same.
- **Cause.** A foreign key's name led to the newest layout with that name.
- **Fix.** It leads to the last one before the child's next layout, and also to that table's generation at the time of the commit.
- **Test.** `ParentsTest.aMigrationBeforeTheReportHidesNoParent`, whose three cases failed before the fix.
- **Limit.** The generation goes by the database's clock.
