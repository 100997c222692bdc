# N2060: Three kinds of add were not applied to the right value

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** An `EXECUTE` counted as several statements, a string that ends in a backslash was not read, and an add to null had too few decimal places for a column of over 18.
- **Fix.** One `EXECUTE` is its prepared statement. A text is read if only one setting of `standard_conforming_strings` makes sense of it. Layouts have the places.
- **Test.** `ValuesTest.aPreparedStatementMayAdd` and `anAddIsAppliedToTheRightValue`, and `IntentTest`.
