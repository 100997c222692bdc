# A stop lost a revoked decider's answer for good

- **Found by:** An outside check of the core, by a model.
- **How it showed:** A clerk's `undo` was revoked, and an operator answered `keep` on that plan. After a stop, neither answer held, and the card was charged.
- **Cause:** The later answer marked the revoked one as taken back, and nothing reversed that. The fix of N190 had brought this in.
- **Fix:** The later answer gets a companion entry that names the earlier one. That is overruled only while the companion holds.
- **Test:** `RevokedDecidersTest.butNotIfThatIsTakenBack`.
- **Without the fix:** With the earlier answer marked as taken back again, both cases of the test fail.
