# N4709: A YAML alias in the rules is read as a column

- **Found by** an outside check of public bug reports, by a model.
- **Cause.** The parser gives an alias's name as its value, and only the cluster file was checked for that.
- **Fix.** Both files go through `Mistakes.requirePlain`, which refuses aliases and tags.
- **Test.** `RuleFileTest.aValueThatTheParserWouldTakeForAColumnIsRefused`.
