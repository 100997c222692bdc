# Expired history freed no disk until the next snapshot

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** Two days after `retentionDays` was lowered, 48 MB of expired history still took 48 MB.
- **Cause.** The last snapshot's hard links keep a file, and only 128 MiB of log or a stop brought the next one.
- **Fix.** A snapshot is also due when the oldest segment of the last one has expired.
- **Test.** `RecoveryTest.expiredHistoryFreesItsDiskUnderLightTraffic`.
- **Costs.** Up to one more snapshot for each segment that expires.
