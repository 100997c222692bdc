# `reopen` and `revoke` reported success on the last release's orders

- **Found by:** An outside check of the fixes, by a model.
- **How it showed:** A reopened amendment stayed, since a later whole verdict had it in it. `revoke` named an old repair, and the decisions stayed.
- **Cause:** The check for overruling had been dropped for old verdicts too. An old revocation passed for a repeat, though it reviewed no decision.
- **Fix:** Old verdicts that were replaced are left and counted, as before. An old revocation is no repeat if its principal has given decisions.
- **Test:** `PublishedVerdictsTest` and `EarlierRevocationTest.aRevocationOfSomebodyWhoHasAmendedIsGivenAnew`.
- **Without the fix:** Each test fails without its own part of the fix.
