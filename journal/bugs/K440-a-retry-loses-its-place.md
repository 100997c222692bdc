# K440: In an overload, the Java client starves a few requests

- **Found by** reading, after [an upgrade under load](../coordinated-restart.md) gave twelve writes up after 90 s, while the median was a second.
- **Cause.** A crowd of retries goes a few at a time, and one that was refused again went behind all others. Among 100,000, each got a try every 20 s.
- **Fix.** Every other retry is the request that was first refused longest ago (`RetryLine`). The rest still go in rotation.
- **Not chosen.** Strictly the oldest first, and new requests behind them. The oldest may be refused for reasons of their own, such as a throttled principal or a key under repair, and would then hold all others up.
- **Tests.** `RetriesTest.aRequestThatIsRefusedAgainKeepsItsPlaceInACrowd` and `requestsThatNeverPassKeepNoOtherFromItsTurn`. The upgrade was not run again.
