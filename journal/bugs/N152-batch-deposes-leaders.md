# A legal batch deposed its leaders

- **Found by.** An outside check of the core, by a model.
- **How it showed.** None of 4,000 requests of 4 ms was acknowledged in a minute.
- **Cause.** As in [the burst of calls](N124-burst-taken-for-a-hang.md).
- **Fix.** The same.
- **Test.** `StallTest`, `OvertimeTest`.
- **Costs and what failed.** Such a batch is saved in parts of 2 s, and its client retries the rest.
