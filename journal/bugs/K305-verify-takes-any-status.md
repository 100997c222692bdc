# K305: verify passed an outside effect with any status

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** No run showed it. A forged outbox that had sent a wrong bill was VERIFIED.
- **Cause:** It looked only for a status.
- **Fix:** If the repair is the last to have changed an effect, the outbox must aim at history's payload, and a closed status needs a confirmation or a decision. Otherwise the report is `incomplete`.
  It is not `wrong`, since the rule was not tried on what earlier releases stored. The outbox's record of a confirmation is still trusted, as the report says.
- **Test:** `RepairVerifierTest.anEffectThatWasPutRightToAnotherPayloadIsAGap`, seen to fail. None forges a status that was closed too soon.
