# Unfinished fixes

Each patch applies to ab77d3cc. None has passed `.ci/run`, and their journal files and docs describe what is intended.
Few of their tests were seen to fail without the fix. Delete a patch when it lands.

| Patch | For | State |
|---|---|---|
