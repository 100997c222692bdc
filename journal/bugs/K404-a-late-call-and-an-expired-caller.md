# K404: After a resume a call never ran, since its caller had expired

**Found** by a reading of [an earlier fix](a-fee-and-an-expired-call.md), by a model. That had called it impossible.

**How it showed.** Two partitions are cut apart for longer than the retention. A call arrives at last, and runs. Hours later the callee is resumed from a replica that lacks it, and it never runs again.

**Cause.** A lost call is fetched from its caller's record. The link kept the call until it was acknowledged, but nothing kept the record.

**Fix.** A caller holds the horizon while its call has waited for over an hour, and for a day after that (`LateCalls`). The hours are stored one by one, so a late call each day holds nothing for good.

| Option | Why not |
|---|---|
| Keep the caller for the whole retention after its call has run | Each outage would then add its length to the history for a month. A day adds nothing unless the outage was nearly as long as the retention |
| Keep acknowledged packets for a day | It doubles what every call stores, for a case that takes weeks of outage |

**What no design recovers.** A survivor that lags by more than a day can still lack a call whose caller has expired, as it lacks all that clients wrote to it in that time. No store has it then. The `history-lost` question now says so, with the date.

**Test.** `ExpiryAmidRecoveryTest.norDoesOneThatHadWaitedForAllOfTheRetention` failed before. `aSurvivorThatIsOlderThanTheRetentionSaysWhichCallsItCannotFetch` has the rest.
