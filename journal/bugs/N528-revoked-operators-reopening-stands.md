# A revoked operator's reopening stands

- **Found by:** An outside check of the fixes, by a model, as a lead.
- **How it shows:** An operator reopens a colleague's amendment of 4500 to 45, and is revoked. The charge stays at 4500, and nobody is asked.
- **Cause:** A revocation takes back only decisions and amendments. The manual says so, and says to look through `repair list`.
- **Fix:** Revocations, reinstatements and patches can each be reversed by one order, and should not be by themselves: that would let an agent work again on nobody's word. A reopening has no such order, and should be taken back.
  The revocation now issues the `RESTORE` that a stop does, with the take-backs that still stand and the filters that revoke each. An answer given since overrules the one that returns, and the repair can be reopened again.
  Earlier releases did not note such answers, so their reopenings stand.
- **Test:** `RevokedDecidersTest.alsoTheReopeningOfAColleaguesAmendment`.
