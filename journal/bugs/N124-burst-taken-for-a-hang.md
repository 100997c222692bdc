# A burst of legal calls was taken for a hung handler

- **Found by.** An outside check of the core, by a model.
- **How it showed.** A thousand calls of 40 ms deposed one leader after another, and each lost its work.
- **Cause.** The watch counted the thread's turns, and one turn ran any number of actions.
- **Fix.** It counts handlers too. After 2 s of live actions in one turn, the drain counts as full: calls wait for the next, and requests are refused as `overloaded`.
- **Test.** `StallTest`, `OvertimeTest`.
- **Costs and what failed.** A limit in metered steps would be repeatable, but would refuse batches of cheap loops that end in milliseconds.
