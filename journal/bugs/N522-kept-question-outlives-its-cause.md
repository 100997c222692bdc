# A question about a fix by hand stayed on record after its cause was back

- **Found by:** The simulator, once it cleared its inbox before a stop.
- **How it showed:** After a `keep`, the revocation that had raised the question was stopped. The action stayed marked as kept, and could be asked about again.
- **Cause:** A kept question was taken as it was shown before anything looked at whether it had ended.
- **Fix:** That is looked at first.
- **Test:** `SimulationTest.aKeptQuestionEndsWithItsCause`.
