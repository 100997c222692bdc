# A kept insert lost a counter that it set to 0

- **Found by:** An outside check of the core, by a model.
- **How it showed:** The restored row kept its old stock of 100.
- **Cause:** A counter of 0 is stored as absent, like a field that the insert left out.
- **Fix:** An insert notes the cells that it emptied (`Write.emptied`).
- **Test:** `MissingQuestionsTest.aKeptInsertKeepsTheZeroThatItGaveACounter`.
- **Also:** Inserts that earlier releases recorded have no such note, so it is [worked out from their input](N40-add-to-a-restored-counter.md) (`StoredInsertsTest`).
