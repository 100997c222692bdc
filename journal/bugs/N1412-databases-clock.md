# N1412: `--since` missed work of a database whose clock was ahead

- **Found by** an outside check of attached databases, by a model.
- **Cause.** No action may be dated ahead of its partition's clock, so the time was cut back.
- **Fix.** An entry waits for its time.
- **Test.** `ValuesTest.aDatabaseWhoseClockIsAheadKeepsItsTimes`.
- **Cost and limits.** Recording and repairs lag by the clocks' difference. A time that is over ten minutes ahead is still cut back, and such work is [asked about](../doubts-in-attached-databases.md#a-clock-that-is-far-ahead) (`ValuesTest.workUnderAClockThatIsFarAheadIsAskedAboutIfARangeHasItsTime`).
- **Tried.** Waiting for every entry's time mended that case. But after one transaction under a clock that was a year ahead, no later revocation ended, so it was not kept.
