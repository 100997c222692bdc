# N1019: `node join` ignored corrected options

- **Found by.** A model that tried what users report of similar systems.
- **How it showed.** A second run with another `--zone` or `--port` silently used the first run's.
- **Cause.** A node that has a cluster file starts from it.
- **Fix.** Options that differ from that file are refused, with the way to change them.
- **Test.** `NodeOrdersTest.joiningAgainWithOtherOptionsIsRefused`.
