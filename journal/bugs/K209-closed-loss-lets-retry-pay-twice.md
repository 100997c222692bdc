# K209: closing the question about a loss let a retry pay twice

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** One key, and two charges.
- **Cause:** The closing ended the doubt about repeated requests.
- **Fix:** Only a key's lifetime or its date does.
- **Test:** `RestoreTest.closingTheLossLetsNoRepeatPayAgain`, in the test kit.
- **Cost:** For 24 hours after a loss, the effects of requests with undated keys await a decision.
