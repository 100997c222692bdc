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
- **Still open:** The clock jumps, is put right again, and the partition stays unheard until the real time has passed its last date (`norIfThatClockWasPutRightAgainUnheard`, which is expected to fail).
  A real slip, under a clock that was always right, leaves the same record and the same reports. Only to ask about every slip at a silent partition would mend it. That was not done: it gives up a promise under an ordinary
  fault, that such slips are undone, for a case that takes two unheard restarts of a majority with other clocks. To trust a date only if the leader that gave it is the one that reports back has the same cost after any handover.
- **Without the fix:** With an unheard clock taken to be right, the test fails.
