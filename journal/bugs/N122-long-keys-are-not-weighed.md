# One call over many rows with long keys stopped its partition for good

**Found.** An outside check of the core, by a model. A call deleted 30,000 rows with keys of 238 characters. Each leader built an entry that
the log refused, and stepped down.

**Cause.** `ActionSize` weighed values, and not the keys of scans, reads, guards, writes and rows, nor the names of calls, effects and
serial numbers.

**Fix.** It weighs those too, as often as each is stored. The call then fails as too large, and awaits a decision.

**Test.** `WaitingCallsTest.aCallWhoseKeysAloneAreTooMuchToSaveAwaitsADecision`.
