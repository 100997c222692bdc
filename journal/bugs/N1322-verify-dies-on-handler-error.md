# N1322: verify died when a handler threw an Error

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** A stack trace, and no report.
- **Cause:** The oracle caught three kinds of throwable, and the engine all but a full heap.
- **Fix:** The oracle does the same.
- **Test:** `FailingReplaysTest`.
