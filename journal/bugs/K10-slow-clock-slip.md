# With a slow clock, a write after a narrowed revocation stood

- **Found by:** An outside check of the known issues, by a model.
- **How it showed:** A partition that could not reach the coordinator accepted the write, and dated it before the order. Nobody was told.
- **Cause:** Whether it was a slip rested on two clocks.
- **Fix:** If the nodes' clocks differ by over a second, an order has two dates, by the slowest and the fastest. A request between them that its partition had not reported is asked about as `maybe-slipped`.
- **Test:** `SelectiveRevocationTest.whatASlowClockMayHaveDatedBeforeTheOrderIsAskedAbout` and `FastestClockTest.anOrderSpansTheClocksThatDiffer`.
- **Also:** Undoing it unasked was rejected: within the difference of the clocks it looks just like sound work from before the order. Asking about every unreported write, whatever the clocks, would raise needless questions at each restart. So clocks within a second of each other are still trusted.
