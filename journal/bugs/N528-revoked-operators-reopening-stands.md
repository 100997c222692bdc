# A revoked operator's reopening stands

- **Found by:** An outside check of the fixes, by a model, as a lead.
- **How it shows:** An operator reopens a colleague's amendment of 4500 to 45, and is revoked. The charge stays at 4500, and nobody is asked.
- **Cause:** A revocation takes back only decisions and amendments. The manual says so, and says to look through `repair list`.
- **Still open.** Revocations, reinstatements and patches can each be reversed by one order, and should not be by themselves: that would let an agent work again on nobody's word. A reopening has no such order, and should be taken back.
  That was designed, and not built. A review would have to set the mark of each entry that the reopening took back, under the revocation's filter. An answer given since must overrule the one that returns, and the repair must be open to a second reopening.
- **Test:** `RevokedDecidersTest.alsoTheReopeningOfAColleaguesAmendment`, which is expected to fail.
