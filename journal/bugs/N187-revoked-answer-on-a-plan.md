# A revoked operator's answer on a plan took effect later

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** 999999 was charged when the plan was applied.
- **Cause:** A revocation marked only entries that were already in a log.
- **Fix:** A plan reviews its own orders against the revocations in force, when it is drafted.
- **Test:** `RevokedDecidersTest.alsoOnAPlanThatIsAppliedLater`.
