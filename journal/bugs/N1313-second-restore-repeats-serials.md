# N1313: a second restore issued serial numbers again

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** A restore to a later time began below the numbers of an earlier restore.
- **Cause:** The skip counted from the restored store's last action, and no store knows of other restores.
- **Fix:** No history can be past 100,000 numbers for each second of the cluster's age, so a restore goes on from there. Adding a skip instead would break that bound.
- **Test:** `RestoreTest.aSecondRestoreToALaterTimeGoesPastTheNumbersOfTheFirst`, in the test kit.
- **Cost:** After a restore of a cluster that is a year old, numbers have 13 digits or more.
