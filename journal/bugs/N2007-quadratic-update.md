# N2007: An update of 40,000 rows from a list of values took 92 s

- **Found by** an outside check of the fixes to attached databases, by a model.
- **Cause.** The fix of N1404 hashed the whole statement for each row.
- **Fix.** A client's statement is known again by its start time.
- **Test.** None in CI, which counts no work inside PostgreSQL. The finder's script took 3.5 s.
