# `reinstate` answered with an old repair of 0.3.0

- **Found by:** An outside check of the operator's tools, by a model.
- **How it showed:** It said `done`, and brought nothing back.
- **Cause:** Converted revocations name no repair, so they looked older than the earlier reinstatement.
- **Fix:** A finished reinstatement is no repeat while any revocation is in force.
- **Test:** `EarlierRevocationTest`.
