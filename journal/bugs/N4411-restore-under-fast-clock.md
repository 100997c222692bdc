# A restore charged twice under a fast clock

- **Found by:** An outside check of rules, by a model.
- **How it showed:** With the database's clock 15 minutes ahead, a bill of 200 was charged again after a restore.
- **Cause:** The test of [N4401](N4401-take-over-charges-again.md) compared the database's time with Unpick's.
- **Fix:** The same. No clock is read.
- **Test:** `RereadingTest.theDatabasesClockDoesNotSayWhatARestoreRepeats`.
