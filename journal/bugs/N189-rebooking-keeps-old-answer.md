# After a rebooking, the row kept the voided label's tracking number

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A number that a person had supplied stayed for good.
- **Cause:** Changes were applied on top of every later answer.
- **Fix:** A rebooking ends the changes to the earlier answer. A person's undo still stands.
- **Test:** `RebookingTest`.
