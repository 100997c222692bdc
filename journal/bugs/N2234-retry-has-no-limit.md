# N2234: The follow-up for code that had come back had no limit

- **Found by.** A reading of the approvals, by a model.
- **Cause.** Its verdicts named no payer.
- **Fix.** The repair that found the code missing pays.
- **Test.** `TestClusterTest.itsRepairPaysForTheFollowUpOnceThatCodeIsBack`.
