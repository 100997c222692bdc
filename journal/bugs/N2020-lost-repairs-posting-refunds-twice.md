# N2020: a lost repair's posting refunded twice

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** A true `send` about a `maybe-sent` reversal ran its handler again, which refunded unasked.
- **Cause:** The answer ended the doubt, so the receiving service was not told that it might have run it before.
- **Fix:** A posting stays in doubt through that answer.
- **Test:** `DoubtPassesOnTest.norDoesTheReversalThatALostRepairHadPosted`.
- **Cost:** Such a posting may be asked about twice.
