# N2024: with one slow clock and one node down, --at had later writes

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** It had a write from 15 s after the time.
- **Cause:** The fix of N1305 followed the slower of two clocks.
- **Fix:** Of two, the one counts with which the last watch to end had agreed. Otherwise the time is refused.
- **Test:** `UntrustedPlaceTest.oneSlowClockOfTwoBringsNoLaterWriteIn`.
