# Reopening an amendment that had withdrawn a fact left the fact lost

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A price was amended to 0, which withdrew a fact of 10, and then to 600. After the first was reopened, the fact "was not recorded then".
- **Cause:** The take-back changed no value, and visited only what the repair had re-executed.
- **Fix:** It also visits what the repair had undone.
- **Test:** `VoidRunsTest.aFactThatAReopenedAmendmentHadWithdrawnIsBack_thoughNoValueChanges`.
- **Cost:** A stop or reopening goes through the repair's undone actions, which it nearly always visits anyway.
