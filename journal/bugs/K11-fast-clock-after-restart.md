# With a fast clock and a restart, a narrowed revocation undid sound work

- **Found by:** An outside check of suspected bugs, by a model.
- **How it showed:** The coordinator's nodes came back first. The fast nodes' earlier writes looked like slips, and were undone.
- **Cause:** Readings of other clocks are only in memory, and an unheard clock was taken to be right.
- **Fix:** An unheard clock may be ten minutes out either way, so those writes are asked about. See [K10](K10-slow-clock-slip.md).
- **Test:** `FastestClockTest.aClockThatNobodyHasHeardMayBeTenMinutesOutEitherWay`.
- **Also:** Storing the readings would not do, since a node takes a new time whenever it starts. While a clock is unheard, a true slip is asked about too, and no longer undone unasked.
- **Still open:** A partition that reaches nobody, and whose clock has jumped ahead since it was last heard, dates earlier work after the order. That is undone, unasked (`SelectiveRevocationTest.norIfItsClockHadJumpedAheadUnheard`, which is expected to fail). A real slip has the same record. Asking would mend it, but then every slip at a silent partition would stand until somebody answers.
