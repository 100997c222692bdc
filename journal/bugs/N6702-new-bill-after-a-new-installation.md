# After a restore and a new installation, her new invoice was dropped

- **Found by:** An outside check of the fixes of erasure, by a model.
- **How it showed:** She had signed up again, and bought before the adapter started. She was charged, and billing had no invoice.
- **Cause:** The repeated order still waited for the database, so the bill counted as earlier.
- **Fix:** An order that another installation may have been given is older than the whole journal, and is not listed in its eras.
- **Test:** `RereadingTest.aNewInstallationsBillComesAfterAnErasureThatARestoreRepeats`.
