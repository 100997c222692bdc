# Unfinished fixes

Each patch applies to ab77d3cc. None has passed `.ci/run`, and their journal files and docs describe what is intended.
Few of their tests were seen to fail without the fix. Delete a patch when it lands.

| Patch | For | State |
|---|---|---|
| `clients` | N1501 to N1506, N1508, N1511, N1601 to N1604, K205, and the tests that open 0.5.0's stored data | Needs value format 5. A lint fails in `node`, and so does the test of large follow-ups. No test of `node` or `cli` has run |
