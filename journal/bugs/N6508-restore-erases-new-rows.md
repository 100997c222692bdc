# A late restore deleted the row of a customer who had signed up again

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** All was off for nine days, and the backup still had the time before her erasure.
- **Cause:** The database forgot the order on a date that was fixed when it was given.
- **Fix:** It keeps the order for ever, and the rows' names until the coordinator has retired it.
- **Test:** `RepeatedErasureTest.aRestoreAfterTheOrdersDateErasesTheSameRows_andNoNewOnes`.
