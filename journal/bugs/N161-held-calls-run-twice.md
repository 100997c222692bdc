# After a caller was resumed, calls that it had held ran twice

**Found by** an outside check of the fixes, by a model.

**How it showed.** Five sound calls were undone and run again. A later revocation found the undone ones, and left the others.

**Cause.** The first fix for [resumes](../going-back-in-time.md) took every packet that it held for one that had never left. The lost history had sent them.

**Fix.** The caller drops all its packets, and the callee compares the two histories. No number says which calls it has, but its history does.

**Test.** `PartitionGoesBackTest.callsThatWereHeldWhenTheCallerWentBackRunOnce`.
