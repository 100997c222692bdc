# Concurrent requests that looked up their own row lost updates

- **Found by.** An outside check of the core, by a model.
- **How it showed.** Requests that looked up their own row and wrote it back overwrote each other.
- **Cause.** As in N94-look-up-misses-own-key.md.
- **Fix.** The same.
- **Test.** `OwnLookUpTest.concurrentRequestsLoseNoUpdate`.
