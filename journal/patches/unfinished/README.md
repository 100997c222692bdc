# Unfinished fixes

Each patch applies to ab77d3cc. None has passed `.ci/run`, and their journal files and docs describe what is intended.
Few of their tests were seen to fail without the fix. Delete a patch when it lands.

| Patch | For | State |
|---|---|---|
| `effects` | N1202 to N1212, N1214 to N1216, N1218, N1219, N1223, N1224 | Raises the value format and the links' protocol. Not run on real nodes |
