# A take-over charged every bill again

- **Found by:** An outside check of rules, by a model.
- **How it showed:** After `attach install --take-over`, cards of 100 and 200 held 200 and 400, with no decision.
- **Cause:** An entry counted as a possible repeat only if it was older than the partition's last loss, and a new cluster has none.
- **Fix:** The database keeps who read it last. See [the account](../sending-each-row-once.md#who-has-read-the-journal).
- **Test:** `RereadingTest.aTakeOverAsksAboutWhatWasRead_andChargesWhatWasNot`, also on a journal of format 4.
