# With a fast clock and a restart, a narrowed revocation undid sound work

- **Found by:** An outside check of suspected bugs, by a model.
- **How it showed:** The coordinator's nodes came back first. The fast nodes' earlier writes looked like slips, and were undone.
- **Cause:** Readings of other clocks are only in memory, and an unheard clock was taken to be right.
- **Fix:** An unheard clock may be ten minutes out either way, so those writes are asked about. See [K10](K10-slow-clock-slip.md).
- **Test:** `FastestClockTest.aClockThatNobodyHasHeardMayBeTenMinutesAhead`.
- **Also:** Storing the readings would not do, since a node takes a new time whenever it starts. While a clock is unheard, a true slip is asked about too, and no longer undone unasked.
- **A clock that jumped unheard.** A partition that reached nobody, and whose clock had jumped ahead since it was last heard, dated earlier work after the order. That was undone, unasked.
  Reports now carry the partition's time, or its last action's if that is later. No repair publishes before a silent partition is back, so `OrderDates` can compare its clock with the one that dated the order.
  If it is faster, the date is dropped, also for later orders under the same block, and what it had not reported is asked about. The plan is drafted again.
  `SelectiveRevocationTest.norIfItsClockHadJumpedAheadUnheard` shows it, and was an expected failure. The simulator's `RevokedAgentsAreBlocked` accepts a question for an undo only where clocks jump and the date was dropped.
- **Closed in 0.5.0:** A clock that jumped and was put right again, unheard, still had earlier work undone. Now [no clock decides](../dating-a-revocation.md#no-clock-decides), and the classes named here are gone.
- **Without the fix:** With an unheard clock taken to be right, the test fails.
