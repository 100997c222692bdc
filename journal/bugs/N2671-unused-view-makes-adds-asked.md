# N2671: An unused view made plain adds await decisions

- **Found by** an outside check of the fix of N2583, by a model. Beside a view `reporting.items`, five adds to a wrong row of `public.items` gave five needless decisions.
- **Cause.** That fix went by the bare name, even if the statement gave a schema.
- **First fix.** A statement that names the table's own schema counts as the table's.
- **Test.** `TrapsTest.anAddThatNamesTheTablesOwnSchemaIsNot`, which was not run without the fix.
- **Second fix.** An update's entry has its search path, and a bare name may mean a view only if that one's schema is on it. `TrapsTest.norIsOneWhoseSearchPathLeadsToTheTable` and the next test have both sides.
  Asking `pg_table_is_visible` in the trigger was rejected, since that runs as the installation's role, for which `$user` and the rights to schemas differ.
- **Limit.** The text of a `regclass` depends on the path, so the trigger of a table with one, or with a composite or a range, sets its own. There a bare name is still asked about.
