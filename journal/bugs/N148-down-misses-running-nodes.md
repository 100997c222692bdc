# `down` said that no node was running while one took writes

Found by an outside check of the operator's tools, by a model. The node had been started with `unpick node`, as the systemd unit does.

**Cause.** `down` went by the pid files, which only `up` writes.

**Fix.** `down` also tries each data folder's lock. If another process holds one, it stops nothing and fails, naming the node. It does not signal that process, since a service manager would start it again in the middle of a backup.

**Test.** `NodeCommandsTest.downFailsWhileANodeRunsThatUpDidNotStart`.

**Without the fix.** Without the check of the locks, the test fails.
