# Revoking a grant left the decisions given under it

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A leaked grant's `replace` survived.
- **Cause:** An order recorded only its author's name.
- **Fix:** Decisions and amendments record their grants too. Those of earlier releases have none on record.
- **Test:** `RevokedDecidersTest.alsoUnderAGrant`.
