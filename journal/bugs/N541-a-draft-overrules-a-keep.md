# A passing draft overruled a `keep`

- **Found by:** The simulator (seed 567183942671).
- **How it showed:** An action that the same repair was told to keep ended as re-executed.
- **Cause:** For a moment the draft had other values than those that were shown, so the action was replayed. When they came back, the replay's own reads still held, and it was reused before the keep was looked at.
- **Fix:** The keep is looked at first.
- **Test:** `SimulationTest.aPassingDraftDoesNotOverruleAKeep`.
