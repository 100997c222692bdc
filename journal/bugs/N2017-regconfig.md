# N2017: A `regconfig` or `regclass` column refused its rows' undos

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** The fix of N1417 read rows under a wider search path than the trigger's, and their text depends on it.
- **Fix.** `unpick.image` writes them out under the trigger's path.
- **Test.** `ApplicationTest.aColumnMayNameOneOfTheDatabasesObjects`.
- **Cost and limits.** One function call for each row that an undo or `attach verify` reads, which was not measured.
