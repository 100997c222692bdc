# N2671: An unused view made plain adds await decisions

- **Found by** an outside check of the fix of N2583, by a model. Beside a view `reporting.items`, five adds to a wrong row of `public.items` gave five needless decisions.
- **Cause.** That fix went by the bare name, even if the statement gave a schema.
- **Fix, in part.** A statement that names the table's own schema counts as the table's.
- **Test.** `TrapsTest.anAddThatNamesTheTablesOwnSchemaIsNot`, which was not run without the fix.
- **Still open.** The writer's search path is not recorded, so a bare name may mean the view, and is asked: `TrapsTest.norIsOneWhoseSearchPathLeadsToTheTable`.
