# The console's amendment pinned a whole list

**Found by** an outside check of the clients and connectors, by a model. After a typo in one line had been mended, a revoked price stayed in another, unasked.

**Cause, fix and test.** Those of [N424](N424-console-copies-a-list.md): both dialogs use one editor.
