# N1417

An undo could not run a table's functions.

- **Found by** an outside check of attached databases, by a model.
- **Cause.** The search path had only the catalog.
- **Fix.** Statements on the table get `unpick.path_of`, and qualify their own names.
- **Test.** `ApplicationTest.aTablesFunctionsFindWhatTheyNameAndNoStrangersIsRun`.
