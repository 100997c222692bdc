# N2403: `verify` called a right cluster wrong after a lost pardon and a new revocation

- **Found by.** `lab simulate --losses`, seed 20.
- **How it showed.** After a resume of the coordinator, `verify` wanted an action cancelled by a revocation that was no longer in force.
- **Cause.** It left a revocation out only if its principal had none left at all.
- **Fix.** It leaves one out unless that repair's own is still in force.
- **Test.** `RepairVerifierTest.norDoesALostReinstatementOfAnAgentThatIsRevokedAgainInPart`.
