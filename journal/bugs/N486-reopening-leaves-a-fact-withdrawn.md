# Reopening an amendment that had withdrawn a fact leaves the fact lost

**Open.**

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A price was amended to 0, which withdrew a fact of 10, and then to 600. After the first was reopened, the fact "was not recorded then".
- **Cause:** The take-back changed no value, and visited only what the repair had re-executed.
- **Tried:** To visit what the repair had undone as well. That mended it, but the stop of a repair that had undone 120,000 actions took 41 s in place of 6, on a busy machine, and one of 420,000 had not ended after a minute. It was taken out again.
  Why it is so slow was not looked into. Only withdrawn calls need the visit, and the listing does not tell them from other undone actions.
- **Test:** `TakenBackOrdersTest.aFactThatAReopenedAmendmentHadWithdrawnIsBack_thoughNoValueChanges`, which is expected to fail.

**Closed by 0.5.0.** The test passes, and is no longer an expected failure.
