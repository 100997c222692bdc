# The console's amendment pinned every member of an input

**Found by** an outside check of the clients and connectors, by a model. After a typo in a call's note had been mended, a revoked price stayed in that call, unasked.

**Cause.** An amendment fixes each member that it names, and the console filled its line with the whole input.

**Fix.** The action's page opens the editor that `replace` uses, and the line has only what was changed.

**Test.** `ConsoleTest`, which reads the line.

**Without the fix.** With the whole input put in the line, the test fails.
