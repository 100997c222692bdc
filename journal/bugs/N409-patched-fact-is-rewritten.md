# Reopening two amendments rewrote a fact whose handler had been patched

- **Found by:** An outside check of the core, by a model.
- **How it showed:** "999 was received" became 10, on the card too, and its question had gone.
- **Cause:** Under any patch, a fact needed nobody's leave to be reworked.
- **Fix:** That of [N527](N527-a-stop-rewrites-a-fact.md), which holds under a patch too.
- **Test:** `TakenBackOrdersTest.aPatchedFactWhoseAmendmentsAreReopenedIsAsItWasRecorded`.
