# N2006: A revoked value stood after `EXECUTE a; EXECUTE b` in one query

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** The fix of N1404 gave every row the SQL of the first statement.
- **Fix.** The rows get the SQL of all that the query names.
- **Test.** `ValuesTest.eachOfSeveralPreparedStatementsAssignsItsOwnColumns`.
