# A stale bundle could block a session for good

- **Found by:** An outside check of the clients, by a model, as a lead.
- **How it showed:** A bundle held the rejections of two writes that succeed after a repair. Repeating one made the other `stale-receipt` again, without end. In Java and in Python.
- **Cause:** A saved write cleared every mark, since its reads were found sound. That included the bundle which it had left out, and so the record of what had been made again.
- **Fix:** The marks of what the write left out stay.
- **Test:** `NoReadIsLostTest.aStaleBundleOfRejectionsGoesOnceEachWriteIsMadeAgain`.
